# One site's rule deleted the source list that another site needed

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A robot moved without a restart, and a rule of its earlier site deleted its entries there. The later site's windows of that
boot lost `sources`, and became final beside a closed input.

**Cause.** Retention kept only the list of the first block after the cutoff. The other site's entries are older than that.

**Fix.** It also keeps the list of the record that follows each deleted range.

**Cost.** One more search of the index for each deleted range in a pass.

**Test.** `rule_of_the_earlier_site_keeps_the_source_list_of_a_boot_that_spans_a_move`.
