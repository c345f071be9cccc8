//! An HTTP answer from the bucket, taken as the answer to each kind of request.

use weir_bucket::{Answer, ODD_ANSWERS, Receipt};

use crate::Target;

const TRUE_ANSWERS: [&str; 6] = [
    "200\netag: \"1\"\nx-amz-checksum-crc64nvme: sum=\n\n",
    "206\ncontent-range: bytes 2-4/5\n\nabc",
    "200\n\n<?xml version=\"1.0\"?><ListBucketResult xmlns=\"s3\"><IsTruncated>true</IsTruncated>\
     <NextContinuationToken>t</NextContinuationToken><Contents><Key>a/2&amp;</Key><Size>1</Size>\
     </Contents><Contents><Key><![CDATA[a/3]]></Key><Size>2</Size></Contents></ListBucketResult>",
    "200\n\n<DeleteResult><Deleted><Key>a/1</Key></Deleted></DeleteResult>",
    "404\n\n<Error><Code>NoSuchKey</Code><Message>&#x67;one</Message></Error>",
    "301\nx-amz-bucket-region: r\nx-amz-request-id: 1\n\n<Error><Region>r</Region></Error>",
];

struct Answers;

pub fn start(_: u64) -> Box<dyn Target> {
    Box::new(Answers)
}

impl Target for Answers {
    fn seeds(&self) -> Vec<Vec<u8>> {
        TRUE_ANSWERS.into_iter().chain(ODD_ANSWERS).map(Vec::from).collect()
    }

    fn feed(&mut self, _: usize, input: Vec<u8>) -> bool {
        let Some(answer) = Answer::from_text(&input) else { return false };
        let text = String::from_utf8_lossy(&input);
        let is_stored = answer.to_put("sum=") == Ok(Receipt::Stored);
        assert!(!is_stored || (text.starts_with("200") && text.contains("sum=")));
        let is_deleted = answer.to_delete(&["a/1".into()]).is_ok();
        assert!(!is_deleted || text.contains("DeleteResult"));
        let read = answer.to_get(&(2..9));
        match &read {
            Ok(bytes) => assert!(bytes.len() <= 7 && input.ends_with(bytes)),
            Err(error) => assert!(!error.to_string().contains(char::is_control)),
        }
        let listed = answer.to_list("a/", "a/1").inspect(|page| {
            assert!(text.contains("IsTruncated"));
            assert!(page.objects.iter().all(|it| it.key.starts_with("a/")));
        });
        is_stored || is_deleted || read.is_ok() || listed.is_ok()
    }
}
