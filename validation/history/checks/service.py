"""What holds across campaigns: submissions, lists, tokens, refusals and recoveries."""

import math
import re

from validation.history.record import FUTURE, UNKNOWN, ok

WRITES = ("submit", "evaluate", "order", "cancel", "extend", "archive", "close", "settle")


def submissions(history):
    made = {}
    for line in filter(ok, history.ops["submit"]):
        first = made.setdefault((line["team"], line["key"]), line["got"]["id"])
        history.expect(
            "one_campaign",
            (first, line["name"]) == (line["got"]["id"], line["got"]["name"]),
            "one key, two campaigns",
            line,
            key=line["key"],
        )
    for line in history.ops["submit"]:
        c = history.campaigns.get(made.get((line["team"], line["key"])))
        if line["status"] in (404, 409):
            earlier = history.campaigns.get(line["earlier"])
            fair = (
                c.sent("delete", line["t1"])
                if c
                else earlier
                and (earlier.sent("delete", line["t1"]) or earlier.sent("archive", line["t1"]))
            )
            history.expect(
                "one_campaign",
                bool(fair),
                "a submission was refused for no reason",
                line,
                key=line["key"],
            )


def lists(history):
    for line in filter(ok, history.ops["list"]):
        names, ids = [s["name"] for s in line["got"]], {s["id"] for s in line["got"]}
        history.expect(
            "one_campaign",
            len(set(names)) == len(names),
            "one key, two campaigns in the list",
            line,
        )
        history.expect(
            "private",
            line["team"] == "admin" or all(s["team"] == line["team"] for s in line["got"]),
            "another team's campaign is listed",
            line,
        )
        missing = [
            c.id
            for c in history.campaigns.values()
            if line["team"] in ("admin", c.team)
            and c.submit["t1"] < line["t0"]
            and c.id not in ids
            and not c.sent("delete", line["t1"])
        ]
        history.expect(
            "fresh_reads", not missing, "a campaign is not listed", line, missing=missing
        )
    for line in history.ops["outsider"]:
        if line["status"] not in UNKNOWN:
            history.expect(
                "private",
                (line["status"], line.get("error"))
                == (404, f"there is no campaign {line['campaign']}"),
                "another team got more than a 404",
                line,
            )


def tokens(history):
    sent, revoked = {}, {}
    for line in history.ops["token_revoke"]:
        sent[line["token"]] = min(line["t0"], sent.get(line["token"], math.inf))
        if line["status"] in (204, 404):
            revoked.setdefault(line["token"], line["t1"])
    for line in history.ops["token_use"]:
        if line["status"] in UNKNOWN:
            continue
        if line["t0"] > revoked.get(line["token"], math.inf):
            history.expect(
                "revoking", line["status"] == 401, "a revoked token was not refused", line
            )
            history.expect(
                "needs_token", line["status"] == 401, "no 401 without a valid token", line
            )
        elif line["t1"] < sent.get(line["token"], math.inf):
            history.expect("revoking", line["status"] != 401, "a new token was refused", line)
            path, role = line["path_asked"], line["role"]
            allowed = role in ("admin", "team") or (role == "viewer" and path != "/v1/tokens")
            if (role, path, line["status"]) == ("team", "/v1/tokens", 200):
                seen = {(token["role"], token["team"]) for token in line["got"]}
                own = {("viewer", line["team"])}
                history.expect("roles", seen <= own, "a team sees others' tokens", line)
            history.expect(
                "roles",
                allowed == (line["status"] != 403),
                "a role has the wrong rights",
                line,
                role=role,
                path=path,
            )
    for line in filter(ok, history.ops["token_list"]):
        history.expect(
            "revoking",
            not any(
                revoked.get(t["id"], math.inf) < line["t0"] or t.get("secret") for t in line["got"]
            ),
            "a revoked token or a secret is listed",
            line,
        )


def answers(history):
    for line in history.requests:
        status, op, c = line["status"], line["op"], history.campaigns.get(line.get("campaign"))
        if not status:
            continue
        history.expect(
            "errors",
            "garbled" not in line or not line["whole"],
            "an answer cannot be decoded",
            line,
            why=line.get("garbled"),
        )
        is_long = line.get("bytes", 0) > 1024 and op not in ("settle", "weigh")
        if status == 200 and is_long and line["coding"] != "identity":
            history.expect(
                "compression",
                line["coded"] == line["coding"] or (op, line["coding"]) == ("stream", "gzip"),
                "a long answer is not compressed",
                line,
            )
        if status == 500 and line["t1"] > history.rot_at:
            history.expect(
                "damage",
                bool(re.search("checksum|format|missing|damaged", line.get("error", ""))),
                "damage gave an error without its reason",
                line,
            )
            continue
        future = FUTURE in (line.get("after"), line.get("upto"))
        fair = status in (200, 204, 304, 503) or {
            401: op == "token_use",
            403: op == "token_use",
            404: op in ("lookup", "outsider", "token_revoke", "token_use", "submit")
            or (c and c.sent("delete", line["t1"])),
            409: op in ("submit", "archive", "forged", "holed")
            or (op in ("evaluate", "order", "settle") and c.sent("close", line["t1"]))
            or "is scored by" in line.get("error", "")
            or (c and (c.sent("archive", line["t1"]) or c.sent("delete", line["t1"]))),
            400: future or op == "bare",
            507: bool(history.ops["small_quota"]) and op in (*WRITES, "token_create"),
        }.get(status)
        history.expect("refuses", bool(fair), f"a valid request got {status}", line)
        if line.get("in_use"):
            history.expect(
                "reusing",
                any(s["earlier"] == c.id for s in history.ops["submit"]),
                "in use, with no new quote",
                line,
            )


def minorities(history):
    """A request that a server without a majority gets and answers must be refused."""
    for fault in history.ops["fault"]:
        for line in history.requests if fault.get("lonely") else ():
            if (
                line["server"] in fault["lonely"]
                and fault["cut_at"] < line["t0"]
                and line["t1"] < fault["mended_at"]
                and line["status"]
            ):
                harmless = line["op"] == "page" and line["poll"]
                history.expect(
                    "refuses",
                    not (ok(line) or line["status"] == 304) or harmless,
                    "a server without a majority answered",
                    line,
                )


def recoveries(history):
    for line in history.ops["recovery"]:
        history.expect(
            "resumes",
            line["whole"],
            "the nodes did not all serve again",
            line,
            nodes=[(n["name"], n["state"], n["awaiting"]) for n in line["nodes"]],
        )
    for line in history.ops["fault"]:
        history.expect("resumes", not line.get("stayed_out"), "a cut link kept a node out", line)
        if line["name"] == "upgrade":
            history.expect("refuses", line["old_worker_refused"], "an old worker got in", line)
    for line in history.ops["exit"]:
        history.expect(
            "nodes_stay_up",
            False,
            "a node ended by itself",
            line,
            node=line["node"],
            code=line["code"],
        )
    history.checked["nodes_stay_up"] += len(history.ops["recovery"])
    for line in history.ops["end"]:
        promise = "damage" if history.rot_at < line["t0"] else "resumes"
        history.expect(
            promise,
            not line["stuck"],
            "campaigns stopped moving, and neither finished nor failed",
            line,
            stuck=line["stuck"],
        )


def members(history):
    for line in history.ops["change"]:
        history.expect(
            "members",
            not line["code"],
            "a change of members never succeeded",
            line,
            words=line["words"],
            said=line["said"],
        )
    for line in history.ops["recovery"]:
        history.expect(
            "members",
            not line["lingering"],
            "a removed node did not stop",
            line,
            nodes=line["lingering"],
        )


def commands(history):
    for line in history.ops["command"]:
        c = history.campaigns[line["campaign"]]
        is_gone = c.sent("archive", line["t1"]) or c.sent("delete", line["t1"])
        excused = "No server would answer" in line["said"] or bool(is_gone and c.id in line["said"])
        excused |= line["t0"] < history.upgraded_at and "and this client is of" in line["said"]
        fair = not line["code"] or (excused and "Traceback" not in line["said"])
        history.expect(
            "commands",
            fair,
            "a command failed",
            line,
            words=line["words"],
            said=line["said"][-300:],
        )
