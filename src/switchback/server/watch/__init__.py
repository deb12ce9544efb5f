"""The harm watch: it reads running totals, and stores what `rules` makes of them."""
