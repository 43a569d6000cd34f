# A spine that the file took back was bought

Kind: wrong answer. Status: fixed.

Found in tests of files, and during work on the readers. A spine was bought with `on hold` under `Owner`, in 1-point type, in the format `(@)`, with only its lengths struck out,
with the comment or title `spine4 entfällt`, and as a dashed node in DOT.

Cause: Only some columns, looks and cells were compared between spines, and remarks and nodes only with a list of English words.

Fix: Words, looks and attributes that only a few spines have are asked about, in any column. So is a remark that names only a few spines, unless it is an English sentence that denies nothing.

Test: `status_among_other_values`, `spine_marked_by_its_look`, `spine_set_apart_as_a_node` and the two `spine_taken_back` cases in `tests/importing/corpus/languages.py`.

Cost: An installer or a colour that one spine has to itself, while the others share theirs, needs `skip_columns`. Bold type, underlining and a mere other number are no marks.
