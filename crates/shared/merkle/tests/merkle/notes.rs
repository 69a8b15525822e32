use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_merkle::{Checkpoint, KeyKind, Note, NoteSigner, VerifierKey};

/// The example of Go's `golang.org/x/mod/sumdb/note`, which defined the format.
#[test]
fn reproduces_the_published_example_note() {
    let seed = BASE64_STANDARD.decode("AYEKFALVFGyNhPJEMzD1QIDr+Y7hfZx09iUvxdXHKDFz").unwrap();
    let signer = NoteSigner::new("PeterNeumann", KeyKind::Log, seed[1..].try_into().unwrap()).unwrap();
    let key: VerifierKey = "PeterNeumann+c74f20a3+ARpc2QcUPDhMQegwxbzhKqiBfsVkmqq/LDE4izWy10TW".parse().unwrap();
    assert_eq!(signer.verifier_key(), &key);
    let text = "If you think cryptography is the answer to your problem,\nthen you don't know what your problem is.\n";
    assert_eq!(
        signer.sign_text(text, 0).to_string(),
        "— PeterNeumann x08go/ZJkuBS9UG/SffcvIAQxVBtiFupLLr8pAcElZInNIuGUgYN1FFYC2pZSNXgKvqfqdngotpRZb6KE6RyyBwJnAM=\n"
    );
}

#[test]
fn reference_implementation_accepts_signed_checkpoint() {
    let signer = NoteSigner::new("example.com/log", KeyKind::Log, &[1; 32]).unwrap();
    let note = Checkpoint { origin: "example.com/log".into(), size: 77, root: [9; 32] }.sign_note([&signer]);
    let verifier = signed_note::StandardVerifier::new(&signer.verifier_key().to_string()).unwrap();
    let reference_note = signed_note::Note::from_bytes(note.to_string().as_bytes()).unwrap();
    let (verified, _) = reference_note.verify(&signed_note::VerifierList::new(vec![Box::new(verifier)])).unwrap();
    assert_eq!(verified.len(), 1);
    let checkpoint = tlog_tiles::Checkpoint::from_bytes(reference_note.text()).unwrap();
    assert_eq!((checkpoint.origin(), checkpoint.size(), checkpoint.hash().0), ("example.com/log", 77, [9; 32]));
}

/// The checkpoint, the signed message and the timestamp encoding are those of c2sp.org/tlog-cosignature.
#[test]
fn cosignature_follows_the_specification_example() {
    let text = "example.com/behind-the-sofa\n20852163\nCsUYapGGPo4dkMgIAUqom/Xajj7h2fB2MPA3j2jxq2I=\n";
    let example =
        "jWbPPwAAAABkGFDLEZMHwSRaJNiIDoe9DYn/zXcrtPHeolMI5OWXEhZCB9dlrDJsX3b2oyin1nPZqhf5nNo0xUe+mbIUBkBIfZ+qnA==";
    let example_note = format!("{text}\n— witness.example.com/w1 {example}\n");
    assert_eq!(example_note.parse::<Note>().unwrap().to_string(), example_note);
    assert_eq!(text.parse::<Checkpoint>().unwrap().to_string(), text);

    let witness = NoteSigner::new("witness.example.com/w1", KeyKind::Witness, &[2; 32]).unwrap();
    let line = witness.sign_text(text, 1_679_315_147).to_string();
    let bytes = BASE64_STANDARD.decode(line.trim_end().rsplit(' ').next().unwrap()).unwrap();
    assert_eq!(bytes[4..12], BASE64_STANDARD.decode(example).unwrap()[4..12]);
    let key = witness.verifier_key();
    assert_eq!(bytes[..4], signed_note::key_id(key.name(), &[&[4][..], key.public_key()].concat()).to_be_bytes());
    let plain_key = VerifierKey::new("plain", KeyKind::Log, *key.public_key()).unwrap();
    let verifier = signed_note::StandardVerifier::new(&plain_key.to_string()).unwrap();
    assert!(signed_note::Verifier::verify(
        &verifier,
        format!("cosignature/v1\ntime 1679315147\n{text}").as_bytes(),
        &bytes[12..]
    ));
    assert_eq!(format!("{text}\n{line}").parse::<Note>().unwrap().verify_key(key), Ok(Some(1_679_315_147)));
}

#[test]
fn rejects_malformed_text() {
    for note in [
        "",
        "text\n",
        "text\n\n",
        "text\n\n— name AAAAAAAA",
        "text\r\n\n— name AAAAAAAA\n",
        "text\n\n— a+b AAAAAAAA\n",
        "text\n\n— name AAAA\n",
    ] {
        assert!(note.parse::<Note>().is_err(), "{note:?}");
    }
    let root = BASE64_STANDARD.encode([0; 32]);
    for text in [
        format!("log\n01\n{root}\n"),
        format!("log\n+1\n{root}\n"),
        format!("\n1\n{root}\n"),
        format!("log\n1\n{root}"),
        "log\n1\nAAAA\n".into(),
    ] {
        assert!(text.parse::<Checkpoint>().is_err(), "{text:?}");
    }
    assert!("PeterNeumann+c74f20a4+ARpc2QcUPDhMQegwxbzhKqiBfsVkmqq/LDE4izWy10TW".parse::<VerifierKey>().is_err());
}
