# A halt's block had two labels

**Found by** a model tester of the page.

**How it showed.** The grid called it suspended, and its own page "After the halt".

**Cause.** The story asked about the halt first, and the grid about the suspension.

**Fix.** The story of a block whose seal has suspended requests says both, under the grid's label.

**Test.** `test_the_block_of_a_halt_has_one_label`.
