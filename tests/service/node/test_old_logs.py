"""Deleted log files are freed in turn."""

from pathlib import Path

from fabricsearch.service.node.storage.old_logs import OldLogs


def test_files_deleted_together_are_let_go_one_at_a_time_and_none_is_changed(tmp_path):
    folder = tmp_path / "member/wal"
    folder.mkdir(parents=True)
    files = [folder / f"{number}.wal" for number in range(5)]
    for path in files:
        path.write_bytes(b"entries")

    def held():
        return sum(folder in fd.resolve().parents for fd in Path("/proc/self/fd").iterdir())

    logs, counts = OldLogs(tmp_path), []
    logs.go_round()
    for path in files[:3]:
        path.unlink()
    for _ in range(4):
        logs.go_round()
        counts.append(held())
    logs.let_all_go()
    assert (counts, held()) == ([4, 3, 2, 2], 0)
    assert [path.read_bytes() for path in files[3:]] == [b"entries"] * 2
