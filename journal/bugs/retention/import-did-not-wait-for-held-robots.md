# An import deleted what a held robot cited later

**Found by** a review of the code by a model, and then shown on real processes.

**Symptom.** Another history had expired a payload of which a copy survived. The import expired that copy, although a robot of a hold had not uploaded its window, and the upload cited it.

**Cause.** A deferred expiry could only be committed or dropped, and dropping it would have served every earlier payload again.

**Fix.** The part of an expiry that a later upload can cite stays deferred, so it is withheld and not deleted. `cbb status` names the hold and the robots.

**Cost.** Those payloads stay on disk during the wait, and the primaries evaluate the hold every 30 s.

**Test.** `import_keeps_what_a_later_upload_cites_although_another_history_has_expired_it`.
