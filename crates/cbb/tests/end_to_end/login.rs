//! OpenID Connect login against a mock provider on loopback.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};

use aws_lc_rs::rsa::{KeyPair, KeySize, PublicKeyComponents};
use aws_lc_rs::signature::{KeyPair as _, RSA_PKCS1_SHA256};
use axum::extract::{Form, Query};
use axum::http::StatusCode;
use axum::response::Redirect;
use axum::routing::{get, post};
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use cbb_api::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::{TestCluster, list_field, wait_until};
use crate::http::{create_http_client, get_loopback_address, send_request, start_mock_server};

type Parameters = HashMap<String, String>;

/// The provider publishes it with `"use": "enc"`, before its signing key and under the same `kid`.
static ENCRYPTION_KEY: LazyLock<Arc<ProviderKey>> = LazyLock::new(|| ProviderKey::generate("first"));

struct ProviderKey {
    id: &'static str,
    pair: KeyPair,
}

impl ProviderKey {
    fn generate(id: &'static str) -> Arc<Self> {
        Arc::new(Self { id, pair: KeyPair::generate(KeySize::Rsa2048).unwrap() })
    }

    fn to_jwk(&self) -> Value {
        let PublicKeyComponents::<Vec<u8>> { n, e } = self.pair.public_key().into();
        json!({"kty": "RSA", "alg": "RS256", "kid": self.id, "n": BASE64_URL_SAFE_NO_PAD.encode(n), "e": BASE64_URL_SAFE_NO_PAD.encode(e)})
    }

    fn sign_token(&self, algorithm: &str, claims: &Value) -> String {
        let message = [&json!({"alg": algorithm, "kid": self.id}), claims]
            .map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string()))
            .join(".");
        let mut signature = vec![0; self.pair.public_modulus_len()];
        self.pair
            .sign(&RSA_PKCS1_SHA256, &aws_lc_rs::rand::SystemRandom::new(), message.as_bytes(), &mut signature)
            .unwrap();
        format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
    }
}

fn build_claims(issuer: &str) -> Value {
    let expiry = jiff::Timestamp::now().as_second() + 3600;
    json!({"iss": issuer, "aud": "cbb", "sub": "17", "exp": expiry, "email": "alice@example.com", "email_verified": true, "groups": ["staff", "safety"]})
}

/// A provider that signs everybody in as Alice. Its ID token omits her groups, and its authorization code is the PKCE challenge.
fn build_provider(issuer: &str, key: Arc<Mutex<Arc<ProviderKey>>>) -> Router {
    let metadata = json!({
        "issuer": issuer,
        "authorization_endpoint": format!("{issuer}/authorize"),
        "token_endpoint": format!("{issuer}/token"),
        "jwks_uri": format!("{issuer}/keys"),
        "userinfo_endpoint": format!("{issuer}/userinfo"),
    });
    let authorize = async |Query(query): Query<Parameters>| {
        assert_eq!(
            (&*query["client_id"], &*query["code_challenge_method"], &*query["scope"]),
            ("cbb", "S256", "openid email")
        );
        Redirect::to(&format!("{}?code={}&state={}", query["redirect_uri"], query["code_challenge"], query["state"]))
    };
    let (mut claims, signing_key) = (build_claims(issuer), key.clone());
    claims.as_object_mut().unwrap().remove("groups");
    let exchange_code = async move |Form(form): Form<Parameters>| {
        let challenge = BASE64_URL_SAFE_NO_PAD.encode(cbb_crypto::sha256(&[form["code_verifier"].as_bytes()]).0);
        let id_token = signing_key.lock().unwrap().sign_token("RS256", &claims);
        (challenge == form["code"])
            .then(|| Json(json!({ "id_token": id_token, "access_token": "access" })))
            .ok_or(StatusCode::BAD_REQUEST)
    };
    let list_keys = async move || {
        let key = key.lock().unwrap().to_jwk();
        let mut encryption_key = ENCRYPTION_KEY.to_jwk();
        (encryption_key["use"], encryption_key["kid"]) = (json!("enc"), key["kid"].clone());
        Json(json!({"keys": [{"kty": "future"}, encryption_key, key]}))
    };
    let user_claims = build_claims(issuer);
    let get_user_info = async move |headers: axum::http::HeaderMap| {
        (headers["authorization"] == "Bearer access").then_some(Json(user_claims)).ok_or(StatusCode::UNAUTHORIZED)
    };
    Router::new()
        .route("/.well-known/openid-configuration", get(async move || Json(metadata)))
        .route("/keys", get(list_keys))
        .route("/userinfo", get(get_user_info))
        .route("/authorize", get(authorize))
        .route("/token", post(exchange_code))
}

async fn start_cluster(key: Arc<Mutex<Arc<ProviderKey>>>) -> (TestCluster, String) {
    let issuer = start_mock_server(|issuer| build_provider(issuer, key)).await;
    let grants = "[{ users = ['root@example.com'], role = 'administrator' }, { groups = ['safety'], role = 'investigator', sites = ['plant'] }]";
    (
        TestCluster::start_with(
            3,
            &format!("[oidc]\nissuer = '{issuer}'\nclient_id = 'cbb'\ntrusted_audiences = ['api']\ngrants = {grants}"),
        )
        .await,
        issuer,
    )
}

#[tokio::test]
async fn signs_in_through_the_browser_and_is_audited_by_name() {
    let (cluster, _) = start_cluster(Arc::new(Mutex::new(ProviderKey::generate("first")))).await;
    cluster.run("login").await.assert_error(2, "would overwrite");
    cluster.run("discover --output alice.toml").await.assert_success();
    cluster.run("status --config alice.toml").await.assert_error(1, "no credential");

    let mut login = cluster.build_command(["login", "--config", "alice.toml"]).spawn().unwrap();
    let mut lines = BufReader::new(login.stdout.take().unwrap()).lines();
    lines.next_line().await.unwrap();
    let url: reqwest::Url = lines.next_line().await.unwrap().unwrap().parse().unwrap();
    let redirect_uri = url.query_pairs().find(|(name, _)| name == "redirect_uri").unwrap().1;
    let browser = create_http_client();
    assert_eq!(browser.get(format!("{redirect_uri}?code=x&state=wrong")).send().await.unwrap().status(), 400);
    assert_eq!(browser.get(url.clone()).send().await.unwrap().status(), 200);
    assert_eq!(
        lines.next_line().await.unwrap().unwrap(),
        "Signed in as \"oidc:alice@example.com\" with role investigator."
    );
    assert!(login.wait().await.unwrap().success());

    cluster
        .run("query --site plant --from 2027-01-01T00:00:00Z --to 2027-01-01T00:00:30Z --config alice.toml")
        .await
        .assert_success();
    cluster.run("site create depot --config alice.toml").await.assert_error(1, "lacks permission");
    let audit = cluster.run("audit --user oidc:alice@example.com --format json").await.parse_json();
    assert_eq!(list_field(&audit["entries"], "action"), ["query", "access.denied"]);
}

#[tokio::test]
async fn refuses_invalid_id_tokens_and_follows_key_rotation() {
    let first_key = ProviderKey::generate("first");
    let published_key = Arc::new(Mutex::new(first_key.clone()));
    let (cluster, issuer) = start_cluster(published_key.clone()).await;
    let call =
        async |token: &str| send_request(get_loopback_address(&cluster, 0), Method::GET, "/v1/caller", token, "").await;
    let claims = build_claims(&issuer);
    let valid_token = first_key.sign_token("RS256", &claims);
    assert_eq!(
        call(&valid_token).await.1,
        r#"{"name":"oidc:alice@example.com","role":"investigator","sites":["plant"],"can_investigate":true,"can_read_findings":true}"#
    );

    for (claim, value, expected_status) in [
        ("exp", json!(1_000_000), 401),
        ("exp", Value::Null, 401),
        ("nbf", claims["exp"].clone(), 401),
        ("aud", json!("other-client"), 401),
        ("aud", json!(["other-client", "cbb"]), 401),
        ("aud", json!(["cbb"]), 200),
        ("aud", json!(["api", "cbb"]), 401),
        ("azp", json!("other-client"), 401),
        ("azp", json!("cbb"), 200),
        ("iat", claims["exp"].clone(), 401),
        ("iat", json!(1_000_000), 200),
        ("iss", json!("https://example.com"), 401),
        ("iss", json!([issuer, "https://example.com"]), 401),
        ("email_verified", json!(false), 401),
        ("groups", json!(["staff"]), 403),
    ] {
        let mut changed_claims = claims.clone();
        changed_claims[claim] = value;
        let (status, body) = call(&first_key.sign_token("RS256", &changed_claims)).await;
        assert_eq!(status, expected_status, "{changed_claims}: {body}");
    }
    let denials = cluster.run("audit --action access.denied --format json").await.parse_json();
    assert_eq!(list_field(&denials["entries"], "user"), ["oidc:alice@example.com"]);
    let second_key = ProviderKey::generate("second");
    let impostor_token = ProviderKey::generate("first").sign_token("RS256", &claims);
    for token in [
        impostor_token,
        ENCRYPTION_KEY.sign_token("RS256", &claims),
        second_key.sign_token("RS256", &claims),
        first_key.sign_token("none", &claims),
        first_key.sign_token("HS256", &claims),
    ] {
        assert_eq!(call(&token).await.0, 401);
    }

    let mut previous_token = valid_token;
    // The third key has the `kid` of the second.
    for key in [second_key, ProviderKey::generate("second")] {
        let token = key.sign_token("RS256", &claims);
        *published_key.lock().unwrap() = key;
        wait_until("the new key is accepted", async || (call(&token).await.0 == 200).then_some(())).await;
        assert_eq!(call(&previous_token).await.0, 401);
        previous_token = token;
    }
}

#[tokio::test]
async fn accepts_user_info_only_of_the_same_user_and_trusted_audiences_and_any_letter_case() {
    let key = ProviderKey::generate("first");
    let (cluster, issuer) = start_cluster(Arc::new(Mutex::new(key.clone()))).await;
    for (changes, suffix, expected_text) in [
        (json!({}), "", "has no claim"),
        (json!({}), "~access", "investigator"),
        (json!({}), "~expired", "UserInfo: request to"),
        (json!({"sub": "18"}), "~access", "belongs to another user"),
        (json!({"aud": ["api", "cbb"], "azp": "cbb"}), "~access", "investigator"),
        (json!({"aud": ["other", "cbb"], "azp": "cbb"}), "~access", "is not oidc.client_id"),
        (json!({"email": "Root@Example.com"}), "", "administrator"),
    ] {
        let mut claims = json!({"iss": issuer, "aud": "cbb", "sub": "17", "exp": build_claims(&issuer)["exp"]});
        claims.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let credential = key.sign_token("RS256", &claims) + suffix;
        let (_, body) =
            send_request(get_loopback_address(&cluster, 0), Method::GET, "/v1/caller", &credential, "").await;
        assert!(body.contains(expected_text), "{claims}{suffix}: {body}");
    }
}
