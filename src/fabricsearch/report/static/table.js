"use strict";

const PAGE_ROWS = 15;
/** The field that sorts each column. The first two sort by their text. */
const SORT_FIELDS = [null, null, "cost", "step_time_s", "resilience", "failure", "watts"];

/** The sortable table of wirings. */
class WiringTable {
  constructor(table, moreButton) {
    Object.assign(this, { table, moreButton, column: 2, ascending: true, rows: PAGE_ROWS });
    onClick(table, "sort", (column) => {
      this.ascending = Number(column) !== this.column || !this.ascending;
      this.column = Number(column);
      this.draw();
    });
    moreButton.addEventListener("click", () => {
      this.rows *= 4;
      this.draw();
    });
  }

  show(columns, marks, picked) {
    Object.assign(this, { columns, marks, picked });
    this.draw();
  }

  draw() {
    const field = SORT_FIELDS[this.column];
    const order = field
      ? (a, b) => a[field] - b[field]
      : (a, b) => a.cells[this.column].localeCompare(b.cells[this.column]);
    const sorted = [...this.marks].sort((a, b) => (this.ascending ? order(a, b) : order(b, a)));
    const headings = this.columns.map((title, column) => this.heading(title, column));
    redraw(
      this.table,
      element("thead", {}, element("tr", {}, ...headings, element("td"))),
      element("tbody", {}, ...sorted.slice(0, this.rows).map((mark) => this.row(mark))),
    );
    this.moreButton.hidden = sorted.length <= this.rows;
    this.moreButton.textContent = `Show more (${(sorted.length - this.rows).toLocaleString()} left)`;
  }

  heading(title, column) {
    const direction = this.ascending ? "ascending" : "descending";
    return element(
      "th",
      { className: cellClass(column), ariaSort: column === this.column ? direction : "none" },
      element("button", { dataset: { sort: column } }, title),
    );
  }

  row(mark) {
    const row = element(
      "tr",
      { dataset: { key: mark.key } },
      ...mark.cells.map((cell, column) => element("td", { className: cellClass(column) }, cell)),
      openButtons(mark.key),
    );
    row.classList.toggle("muted", !mark.on_front);
    row.classList.toggle("picked", this.picked.includes(mark.key));
    return row;
  }
}

const openButtons = (key) =>
  element(
    "td",
    { className: "number" },
    element("button", { dataset: { show: key } }, "Open"),
    element("button", { dataset: { compare: key } }, "Compare"),
  );

const cellClass = (column) => (SORT_FIELDS[column] ? "number" : "");
