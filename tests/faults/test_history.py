"""The checker of clients' histories notices what it must."""

from validation.history.record import Record


def result(key, **more):
    return {
        "key": key,
        "stage": "fine",
        "position": 1,
        "source": "search",
        "workloads": {"w": {}},
    } | more


def test_an_upgrade_may_add_a_field_but_not_drop_one(tmp_path):
    record = Record(tmp_path / "record.jsonl", spans_an_upgrade=True)
    with record.file:
        assert record.number(result("first")) == record.number(result("first", new=1))
        before = record.number(result("second", watts=5))
        assert record.number(result("second", watts=5)) == before != record.number(result("second"))
        record.is_upgraded = True
        assert record.number(result("second")) != before
        assert record.number(result("third", new=1)) == record.number(result("third"))
