# How much of a front is missing

## The problem

The verdict was a word, from a threshold on what the first half of a search missed. Seven of ten runs of the main job were told to search longer, and a buyer could not tell 1% from 20%.

## The rule

`search/shortfall.py` measures late finds and luck, and [the manual](../docs/search.md#trust-the-front-or-search-longer) has their weights. They were chosen on 29 runs and prefixes of six campaigns.
