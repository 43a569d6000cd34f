# ruff: noqa
"""The ways to make candidates that `probe.py` compares, among them pairs of moves."""

FO = Founders(space, dice)
T = list(FO.table.items())
MV = Moves(space, dice)
BL = Blind(space, rnd)
MA = Mating(space, dice)
TR = Transplants(space, dice, arch)


def mv(g, T=T):
    for _ in range(12):
        k, m = rnd.choice(T)
        if w := list(m(g)):
            return k, rnd.sample(w, min(3, len(w)))
    return "", []


def g_one(src=mem):
    m = rnd.choice(src)
    k, ws = mv(m.genome)
    return [(w, m, k) for w in ws]


def g_behind():
    return g_one(behind)


def g_two():
    m = rnd.choice(mem)
    k, ws = mv(m.genome)
    if not ws or not (g := space.snap(ws[0])):
        return []
    k2, ws = mv(g)
    return [(w, m, k + "+" + k2) for w in ws]


def g_blind():
    m = rnd.choice(mem)
    return [(BL.child([m.genome]), m, rnd.randrange(30))]


def g_mut():
    m = rnd.choice(mem)
    return [(MA.child(Couple(m.genome)), m, rnd.randrange(30))]


def near(m, k):
    return min(rnd.sample(mem, k), key=lambda e: math.dist(e.point, m.point))


import math


def g_cross():
    m = rnd.choice(mem)
    return [(MA.child(Couple(m.genome, near(m, 6).genome)), m, rnd.randrange(30))]


def g_trans():
    m = rnd.choice(mem)
    d = near(m, rnd.choice((1, 4, 16)))
    return [(TR.transplanted(d.genome, m.genome), d, rnd.randrange(30))]


def ratio(g):
    b = MV._base(g, 0)
    return b and b.links * b.gbps / b.leaves.group / b.leaves.gbps


def g_graft():
    m = rnd.choice(mem)
    d = near(m, rnd.choice((1, 3, 10))).genome
    g = m.genome
    if g.bundles or d.bundles:
        return []
    nets = networks_of(g) if attached_count(g) > 1 else rnd.choice([*MV._shares(g)] or [()])
    if not nets:
        return []
    nets = list(nets)
    rnd.shuffle(nets)
    old = nets.pop()
    new = rnd.choice(networks_of(d))
    a, b = old.tiers[0], new.tiers[0]
    new = MV._with_leaves(new, 0, replace(b, copies=max(1, a.copies * a.gbps // b.gbps)))
    outs = [new]
    if (r := ratio(old)) and (q := ratio(new)):
        outs.append(MV._with_links_times(new, r / q))
    return [(side_by_side(*(n.tiers for n in nets), o.tiers), m, rnd.randrange(30)) for o in outs]


def g_twin():
    m = rnd.choice(mem)
    g = m.genome
    if g.bundles:
        return []
    nets = list(networks_of(g) if attached_count(g) > 1 else rnd.choice([*MV._shares(g)] or [()]))
    if not nets:
        return []
    rnd.shuffle(nets)
    k, ws = mv(nets.pop())
    return [
        (side_by_side(*(n.tiers for n in nets), w.tiers), m, k)
        for w in ws
        if attached_count(w) == 1 and not w.bundles
    ]


def g_both():
    m = rnd.choice(mem)
    g = m.genome
    if not is_composed(g):
        return []
    k, mo = rnd.choice(list(MV.table.items()))
    ws = list(zip(*map(mo, networks_of(g))))
    ws = rnd.sample(ws, min(3, len(ws)))
    return [
        (side_by_side(*(w.tiers for w in x)), m, k)
        for x in ws
        if all(attached_count(w) == 1 and not w.bundles for w in x)
    ]


RC = FO.recipes()


def g_isl():
    m = rnd.choice(mem)
    k = rnd.randrange(len(RC))
    return [(g, m, k) for g in FO.brood(m.genome, RC[k])]
