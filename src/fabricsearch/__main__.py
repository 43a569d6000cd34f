"""`python -m fabricsearch` is the `fabricsearch` command."""

from fabricsearch.cli.main import main

if __name__ == "__main__":
    main()
