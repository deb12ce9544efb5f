# A worker that crashed after its parent had ended was no death

**Found by** a model tester of the core.

**How it showed.** Five workers were in slow requests when their parent was killed and replaced. They crashed 14 s later, and the seal had one death of six.

**Cause.** An adopter looks at the children once, and then deletes the spool. A child starts its own stream only at its next use of the node.

**Fix.** A child that fails with no parent to see it starts a stream as it ends.

**Still open:** one that is killed before its next use of the node. The adopter could keep the stream open until every child has gone, but an idle child would then hold up its cluster's blocks.

**Test.** `test_a_child_that_dies_after_its_parent_has_closed_is_a_death`, whose kill is expected to fail.
