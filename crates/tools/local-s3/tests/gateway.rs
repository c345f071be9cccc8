//! Several local buckets behind a gateway behave as one.

#[expect(dead_code, reason = "each test file uses a part")]
mod client;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tokio::net::TcpListener;
use weir_local_s3::{Faults, Gateway, SECRET_KEY, Stats};

use client::{Bucket, client_of, pattern};

async fn gateway_to(stores: &[Bucket]) -> String {
    let stores = stores.iter().map(|it| it.server.address().to_string().parse().unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(Gateway::new(stores.collect()).serve(listener));
    url
}

async fn list(client: &AmazonS3) -> object_store::Result<Vec<Path>> {
    client.list(None).map_ok(|object| object.location).try_collect().await
}

#[tokio::test]
async fn what_is_written_through_one_gateway_is_read_listed_and_deleted_through_another() {
    let stores = [Bucket::start(), Bucket::start(), Bucket::start()];
    let (url, other_url) = (gateway_to(&stores).await, gateway_to(&stores).await);
    let (one, other) = (client_of(&url, SECRET_KEY), client_of(&other_url, SECRET_KEY));
    // More than a page of a listing.
    let keys = Vec::from_iter((0..1100).map(|n| Path::from(format!("{}/{n:04}", n / 600))));
    let create = |key| one.put_opts(key, pattern(100).into(), PutMode::Create.into());
    stream::iter(&keys).map(create).buffered(32).try_collect::<Vec<_>>().await.unwrap();

    assert!(stores.iter().all(|store| store.stats().objects > 250));
    let stats: Stats =
        reqwest::get(format!("{url}/_weir/stats")).await.unwrap().json().await.unwrap();
    assert_eq!(stats.objects, 1100);
    assert!(matches!(create(&keys[7]).await, Err(Error::AlreadyExists { .. })));
    assert_eq!(other.get_range(&keys[7], 10..20).await.unwrap(), pattern(100)[10..20]);
    assert_eq!(list(&other).await.unwrap(), keys);
    let folders = other.list_with_delimiter(None).await.unwrap().common_prefixes;
    assert_eq!(folders, [Path::from("0"), Path::from("1")]);

    let doomed = stream::iter(keys[..1000].to_vec()).map(Ok).boxed();
    other.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(list(&one).await.unwrap(), keys[1000..]);
}

#[tokio::test]
async fn a_listing_fails_while_any_store_does_and_without_the_secret_key() {
    let stores = [Bucket::start(), Bucket::start()];
    let url = gateway_to(&stores).await;
    assert_eq!(list(&client_of(&url, SECRET_KEY)).await.unwrap(), []);
    assert!(list(&client_of(&url, "a guess")).await.is_err());
    stores[1].server.set_faults(Faults { down: true, ..Faults::default() }).unwrap();
    assert!(list(&client_of(&url, SECRET_KEY)).await.is_err());
}
