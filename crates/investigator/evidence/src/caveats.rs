//! What keeps the page, the report and a trace from calling an answer complete, apart from missing spans.

use crate::AnswerSummary;

/// Returns one sentence for each caveat of `summary`.
pub fn list_caveats(summary: &AnswerSummary) -> Vec<String> {
    let has_no_robots = summary.covered.is_empty() && summary.incomplete.is_empty();
    let conditions = [
        (has_no_robots, "No robot of this question was at the site during the window. Check the date."),
        (!summary.is_registry_confirmed, "The recorder could not confirm that its list of robots is current."),
        (!summary.is_fork_absence_confirmed, "Too few replicas answered to rule out an unknown fork."),
        (
            !summary.is_order_confirmed,
            "A logical clock is out of range, so order through omitted events is not guaranteed.",
        ),
    ];
    let name_lists = [
        ("No stored event has this type", &summary.unknown_types),
        ("Not at this site during the window", &summary.not_in_site),
    ];
    let sentences = conditions.into_iter().filter(|(applies, _)| *applies).map(|(_, text)| text.to_owned());
    let name_lists = name_lists.into_iter().filter(|(_, names)| !names.is_empty());
    sentences.chain(name_lists.map(|(text, names)| format!("{text}: {}.", names.join(", ")))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_each_unconfirmed_statement() {
        let list_for = |[is_registry_confirmed, is_fork_absence_confirmed, is_order_confirmed]: [bool; 3]| {
            let summary = AnswerSummary { covered: vec!["cart".into()], ..AnswerSummary::default() };
            list_caveats(&AnswerSummary {
                is_registry_confirmed,
                is_fork_absence_confirmed,
                is_order_confirmed,
                ..summary
            })
        };
        assert_eq!(list_for([true; 3]), [""; 0]);
        for (index, expected) in ["list of robots", "unknown fork", "logical clock"].into_iter().enumerate() {
            let caveats = list_for(std::array::from_fn(|other| other != index));
            assert!(matches!(&caveats[..], [text] if text.contains(expected)), "{caveats:?}");
        }
    }
}
