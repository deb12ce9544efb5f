"""The read side: what any server answers about seals, results, rosters and the fleet."""
