"""Fits to measurements keep no other submission waiting."""

import asyncio
import time

import aiohttp

from fabricsearch.service.server.api.offload import Offload
from fabricsearch.service.server.calibrating import calibrated
from tests.calibration.test_fit import stated
from tests.service.api.test_failures import as_admin, serving
from tests.service.api.test_failures import store as store


async def test_a_campaign_is_checked_while_two_teams_have_long_fits(store, monkeypatch):
    begun, run_for = asyncio.Queue(), Offload.run_for

    def endless_fits(self, team, function, *arguments):
        if function is not calibrated:
            return run_for(self, team, function, *arguments)
        begun.put_nowait(team)
        return run_for(self, team, time.sleep, 600)

    monkeypatch.setattr(Offload, "run_for", endless_fits)
    measured = stated({"design": "fat-tree", "step_s": 1})
    async with serving(store, None) as url, as_admin(url) as session:
        fits = []
        for team in "aabb":
            token = await (await session.post("/v1/tokens", json={"team": team})).json()
            headers = {"Authorization": f"Bearer {token['secret']}"}
            posted = session.post("/v1/campaigns", json=measured, headers=headers)
            fits.append(asyncio.create_task(posted))
            await asyncio.wait_for(begun.get(), 120)
        try:
            answer = await session.post("/v1/campaigns", json={}, timeout=aiohttp.ClientTimeout(60))
            assert answer.status == 422 and not any(fit.done() for fit in fits)
        finally:
            for fit in fits:
                fit.cancel()
