# A search of an area covered a robot that its query named

**Found by** comparing the routes of one question.

**Symptom.** A robot with an agent of an earlier release was outside an area, and its last entry was under 0.51 s after the window. The query named it as `not_sealed`, and the search did not.

**Cause.** A delayed event can still put such a robot in the area. The search evaluated coverage without its area, and its index took any entry after the window for enough.

**Fix.** The index reports a stream that ends within the greatest delay. For a covered robot without watermarks, the search then runs the query's evaluation with the area: at the window's end, and for the whole window if the robot is named there.

**Cost.** Up to two more evaluations, only for such robots in a search of an area.

**Test.** `search_of_an_area_names_a_robot_without_watermarks_as_its_query_does`.
