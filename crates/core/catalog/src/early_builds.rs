//! Builds that founded clusters at a version which was not finished yet (docs/upgrades.md).
//!
//! They apply some commands as the version before does. A broker registers its commit, so the catalog
//! shows who applied it. Invariant: while most brokers are of builds that lack a rule, it is not applied.

use weir_types::{BrokerId, ClusterVersion};

use crate::{BrokerInfo, Catalog};

/// What joined a cluster version after its first builds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LateRule {
    /// Each round of shards goes on other copysets.
    Copysets,
    /// The rest of Kafka's topic settings.
    Settings,
    /// Their bound in all.
    BoundOnSettings,
    /// A partition that skips offsets skips leader epochs too.
    SkippedEpochs,
}

struct Builds {
    version: ClusterVersion,
    lack: &'static [LateRule],
    commits: &'static str,
}

/// Git abbreviates a commit to no less.
const COMMIT_DIGITS: usize = 7;
/// What a build without git's history called itself, until version 4 was finished. Such a one may be
/// early, and is taken for that in these versions. Not in version 3, whose last build is the one that
/// clusters are upgraded from, often as an image that has no name.
const NAMELESS: &str = "(unknown ";
const NAMELESS_IS_EARLY_IN: [ClusterVersion; 2] = [ClusterVersion::SECOND, ClusterVersion::FOURTH];

impl Catalog {
    /// The build that this broker last ran, if that is or may be from before the cluster's version was
    /// finished. It cannot read all that a later one writes.
    pub fn early_build(&self, broker: BrokerId) -> Option<&str> {
        let info = self.brokers.get(&broker)?;
        let is_early = info.knows == self.cluster_version && self.is_early(&info.build);
        is_early.then_some(&info.build)
    }

    /// Likewise for a build that knows no later version than the cluster's.
    fn is_early(&self, build: &str) -> bool {
        self.listed(build).is_some()
            || (build.contains(NAMELESS) && NAMELESS_IS_EARLY_IN.contains(&self.cluster_version))
    }

    /// Likewise for a build that a peer has named itself. Only those that know version 4 do.
    pub fn is_early_build(&self, build: &str) -> bool {
        self.cluster_version >= ClusterVersion::FOURTH && self.is_early(build)
    }

    /// The cluster version, as far as this rule goes.
    pub(crate) fn version_for(&self, rule: LateRule) -> ClusterVersion {
        let lacks = |info: &&_| self.early(info).is_some_and(|builds| builds.lack.contains(&rule));
        // One registration says little. It may be a dead broker's, or that of one which was refused.
        let is_lacking = 2 * self.brokers.values().filter(lacks).count() > self.brokers.len();
        ClusterVersion(self.cluster_version.0 - u32::from(is_lacking))
    }

    /// The version whose topic settings are known, and whether they are bounded in all.
    pub(crate) fn rules_for_settings(&self) -> (ClusterVersion, bool) {
        let is_bounded = self.version_for(LateRule::BoundOnSettings) == self.cluster_version;
        (self.version_for(LateRule::Settings), is_bounded)
    }

    fn early(&self, info: &BrokerInfo) -> Option<&'static Builds> {
        self.listed(&info.build).filter(|builds| builds.version == info.knows)
    }

    fn listed(&self, build: &str) -> Option<&'static Builds> {
        let commit = build.split_once('(')?.1.get(..COMMIT_DIGITS)?;
        EARLY.iter().find(|builds| {
            builds.version == self.cluster_version
                && builds.commits.split_whitespace().any(|it| it.starts_with(commit))
        })
    }
}

const EARLY: &[Builds] = &[
    // From 2f2f24e6, up to 69e95948.
    Builds {
        version: ClusterVersion::SECOND,
        lack: &[LateRule::Copysets, LateRule::Settings],
        commits: "
        2f2f24e6 4409aa8a 91c33158 8b848f20 9739e43d 0e7430c5 3c7434e9 41f65f6b d697b133 c572f6ab
        c77f8d5a 3bfc9898 4f376613 3a8402ce 91c2cc3f 6bc833b2 ae04c109 abb35f9b be0d845a 051e9374
        a85c7fd6 de913adb 6babebde add36e0e 82509a72 32987a0f 2a780eba 8557813d ba13998a a1482e71
        502828aa 8314a196 3283967a 1cbc60c6 fc75320c 5224c134 b34dbe0d 5a90ebab 0bb08878 5d918dda
        398b73eb 7fe11e24 7c9c91a3 b7e932d6
        ",
    },
    // From 69e95948, up to 84adf0cc.
    Builds {
        version: ClusterVersion::SECOND,
        lack: &[LateRule::Settings],
        commits: "
        69e95948 007da47e 6663f43a 49ac3eb8 25a6aa42 4bb9bc01 052c87be dbde347b 98f46440 1ec61c69
        f1263aee 5648a889 5420a18f aef1ae48 be47e5a7
        ",
    },
    // From 84adf0cc, up to 6bf905bd.
    Builds {
        version: ClusterVersion::SECOND,
        lack: &[LateRule::BoundOnSettings],
        commits: "
        84adf0cc 11b77cb5 996ee4a4 948c8863 49eab80a 887ceb44 8637b321 285f00e2 656c5b97 dacf2d50
        f7c408ef 4219f3ee 09a86db1 103162b8 4bba1428 66c2ac67 b20126cd 0954c820 9ab8ab23 0cb644e8
        32c25ecf ed109bd0 d7b3e7e9 9b19855e a7bc4889 59939e20 ea54a40a 1789d4fd 22e4a8cd 6f472c9c
        90d79a00 a82b60ef fbe9562c a408e5fb 2a1552d1 fc5a27ab 7cb57638 f8347248 65bc3490 98299807
        00333f52 9788d131 1aafaa65 586f2976 9b21fee7 4105f151 8fda1a8b 304502f2 cafd7699 6524d2c5
        54697736 0d3cfb06 36517e8e 2473affa 4edf5bd8
        ",
    },
    // From c71a9324, up to 60a8fc09.
    Builds {
        version: ClusterVersion::THIRD,
        lack: &[LateRule::SkippedEpochs],
        commits: "
        c71a9324 a2d40630 6518239b 9e0618e1 9d8d9a4f 9dee4447 e0867115 6ff97d6f f99a8b96 1bda7cde
        33f5733d 756e8d71 ecb403a8 6fd134ae a1dfc3d5
        ",
    },
    // From 60a8fc09, up to b6f095de.
    Builds {
        version: ClusterVersion::THIRD,
        lack: &[],
        commits: "
        60a8fc09 ab8d1b22 fa1b6727 70708996 0b84caa6 3edc846c 5de34c9b 308a750b b6bdfa35 9e559a44
        7a27d493 daf1b254 440c5b54 df1b1daa 7f918516 272f59eb 785d22f8 0c211ecf a468f074 a77e86c9
        13b4f08b b4005d9b 7ff0b1c3 7bbff712 d86676a4 da8340fd 77524bed 8967e83d fa73ad51 96f013e7
        92f09254 2bec3079 8bf3b1bd ad89f9ec fe3d507e 1f62c48c ca742435 5e8d411d 8d243621 8def0a5e
        e3e6ffd4 fbd02068 6206bd4b 27945af3 7cc59067 e8dd142d a660b2e2 b4793092 06b02e2f 1b9c8f52
        c70941ab 8741aae1 963f97cc 51f18b07 298e9462 6b730f75 6d5bfa59 cf3aa990 9f781164 f6beb1b7
        eb87c904 f79fdb37 665c0c88 dee4b216 b091ea49 abc5c5c6 6797851b de414933 f205663b ec6fee18
        20737ac7 fb73d93f 1ea20d99 b1eb91e2 7e4ce8b8 7ba67036 6e27b0ef cc8f4f51 46fc73c0 86c36e9a
        4aac64b4 0d322d3e ca223b33 1e645f22 f77a695c 4cd0df34 785d0a9e ac1f54b8 5cbbed1b 3e2cd994
        cf033615 61c8149d 62f54b7e 1963bcce 975e310d aece860e cf8918c1 62075149 cef9203e 0f4cb8ef
        f691c268 20245122 ab8d220c 5abf8fc4 c694db40 64c81cd9 36b22458 68dc1b70 480d9fd9 78d3200f
        d2cc6fd2 28752bc4 7f5df5fa 95eb909b af46c692 57bf71c9 f7bc0de0 fd41751f baf8d1c1 3257fa16
        864e372f a71e057e fedbca03 205c198d 82be245b 33940505 67affd20 62dd2e28 1f3546d7 708cc518
        e936dddc 7a61790c 35334fbc
        ",
    },
    // From 320837c7 through 89572023. What these lack has not been told apart.
    Builds {
        version: ClusterVersion::FOURTH,
        lack: &[],
        commits: "
        320837c7 b736c7c3 63269b6b adebdee1 36699377 9eede902 8875a6dc bb84a331 7169d071 795cee5d
        ffc5193d 3a9bc05f 25e7c562 975078f0 eb98b0d8 d4e3fe0b d57d5e6a 1a01437c 056a0642 ed0d48b6
        4a805f07 bb029f42 a7ede7c4 ac6e0f8e 97dc286b d0feb98e cfe55262 9423c57e 2ae99ad7 cf62e3fc
        cde2627f 66587bea 9e0af439 d896fa35 ec08e1c1 d4942201 3314ff6e db24f2e8 cf85413f ba8fc6f1
        613aa879 002d7189 cd951615 c920c50a ecf665d6 fb8ef55a fcdfd12f f8bd731e 434bdc43 b6a8293c
        23c7b3b1 d5f92e39 c0d67578 9f77070b f18b1313 d1dee444 852b9b7c 08e2f603 b09730ed 8d91b01d
        6bb96bfe ccc11779 4ed38c5e fe1ca33b 0f04d35c c3204630 01d64a71 79c56943 11008dc6 79e17885
        15c9dafe 534e298c 62e837bb b92d0cc5 f9231351 bffdfae3 522a40ad d51783da 394c3261 308867ff
        248215fb c401190b 4d7c4bf0 47a82e53 011eb85b c94a83eb 8f2ebcc6 3d7f898e 8fba5b35 0f76ce6b
        ab187193 e8420326 6da8afc9 9f1ec1b7 38b70dd5 430c2748 d183c41b 30cbe12d 79f246a9 e043c99a
        004cda1d ca41a7de 898ba913 02f5235d 6e6391d2 90016a7e 2c28e0a9 19a40239 d352faa2 9ee04579
        a05fc389 c2a3d03c bfb52fdc 76404d24 972c7556 ffb6ab57 a70a72b1 d29b4e79 01760fc1 de71853c
        8781d46e a5ce657d 52aed48e 1a303595 e6fa5857 27cdb474 44c33d32 a54da4aa 045bc445 43f7d26c
        f9502467 763f4d82 459e2318 9a87b64f 4fea5e60 a6ad0fa9 44d04233 9563c4ae 11ff0fc5 76cc96a7
        89d4d085 23505bcf 403665b2 03bf7ab1 6c4e0a1f 5acef6d3 c8b4090b 50784b4e 6c9333e8 9f02e0ca
        b89e455a 0e85d579 301e787d ed814bba 67b71d59 25d26cc2 5dc64eb8 2eae1365 ab496525 afeb3bd8
        659a893c 3a640d5c f94b31df 81f17e87 bda5d5e7 69836a25 bd9f7c32 4613e54e 2379c43e 231d952b
        cc4febdd 6baecd59 8e6eb95c e64c7cc2 9e7529b5 24676ea6 b7b3b960 52c05373 207ef8dd c4a47a30
        a997dbf5 8cad135a 4fe9ec3f 0597de1b e39dabb4 0ae04c99 7b5f8286 1dcf4996 08b47ffe 2025d71d
        ac1ad6e1 bc5663ef cb554ffa 19e22539 bb6ba1af c3e47d30 20fd6b7b 2b98b520 a341c26f f5c73aff
        26286829 69557447 e7e47194 4e053ebe 50fa37ce 4a036e2e 3acf549a efcb0ce1 fb64958e 0b272d37
        4df1e33e 3f4046d9 45810d9c 7f55ce45 cc5e788b 0a3f78be 8ac1b3b6 0204a09d 3dcc2812 d4734649
        2cfd3b99 8e4f155f 8bb2c254 5de26ea3 32d65faa a54b77b1 2439e744 defab327 d9394ec2 e584b940
        6f6c7420 dd81589f 5a16a829 92e44354 daa4e521 b97be9f1 e3c7d0ac 70347396 52bc4317 4081dfd1
        2a3c932c a78973ff e11af91a b2d09822 0006dbad cc692fcc 561575aa e5623505 73bf9c9f 5cf05653
        dc5bc982 8fedea95 537014a3 847f94f5 0aeca4a1 a036d31c f99e76fe 575e2bdb 49a7310c bb17ee6d
        68d3584c a3507a69 4ca49a61 a8fda5eb 5f1b1b91 cb9ecd59 6455d813 a4ebe6e2 9e5819c8 876b11b6
        e6436cda b92feb9d 390cbecf 8f92710f 35c884aa c66c1c2d 0291abee 4183904f d33aafa6 d9118453
        06a4289a 4da474a8 a4e40132 5de17f00 9acfa95c d4f0e779 5ea7f5e4 c2045f54 243e04a7 c879ebb7
        224ea157 52168519 57363ea2 e2a456f7 fee3bf31 abed2f65 03b87db8 a584945a ff032d77 8d8c6e8e
        2860cb97 96ec5c4d c7659c33 a5cc7003 17d1cec6 9b2a6c70 a99fd598 e64f720b 0f37cf30 b139efa8
        af040c8e 126bc7b9 7220e6b5 c5832ad5 895c71e3 c0f37d95 51c601cc 46f491fc 52edc575 3b317cf5
        8e8b8490 3f812886 7e3e7d84 7179585b 1104cc52 de420abd 7949dd73 73820a73 153e91f7 32399e09
        c54e1b02 b081819e 6096616c b5da2eff aa5a8d67 222c327e 22a11ba4 80bc5794 c7828808 e427c2c62
        b5dc3c04 dd21bd16 95bbcdf8 1dfb7001 e6970584 9cbea638 97a5b135 2935e236 e52ecc5c 9b25727e
        c1116f8f 68ccad37 19ef5a23 0f9c488e 5850e46c 5147453b 9d02393f f60a6e7c ee2c5840 1722dfb6
        749a2d38 745585a3 f0ff55ac e85c1825 fdf6bb0b ea1f6873 ae87dfdb 7c00dce3 b96f3ab6 6ca23607
        9ab7eda0 aa4e176f 06d66cc2 6f0d4053 44394337 a9b92fb0 4755b385 bd6be9f9 505f4acf c2032e0f
        0f90a58d 5d1cf5f1 0afd81c0 9f846cbb 7668f7ea baa329ee 653d535d 9dc78032 236adcd7 80cb8932
        8c243a90 1d49971e 71d5ef69 6d0533d2 925d8333 0d9866bf e6d47bdf d04a98d1 f2a8a717 bd778f3e
        7eb2d940 f8c0de35 494177d3 556095ea e7f7d7d7 cbd59953 0d66bc86 144abfb2 9be14b81 deb9f3ad
        1e2931d4 982632e7 bd28e831 af6557ec df0f82d9 df21ce0e e2f26555 1d97b166 dce9a8de d705b5a8
        bb67a8b3 18541e07 f24205cb 5e7c3107 cdd7b055 c793a675 f975e67b f52d46a4 b8fdc8cb 79017654
        0e14870f 126645a9 f99bf083 7000c297 a515bba2 d179103e 47efe4fb 85956a3c 60885855 053539a0
        18e63ae0 597f8602 7512081a b036f41b 99fd65ce 7b36793c 8c117a9d b05b3639 35bb29df b7e594e6
        73064716 53f0ee5f f00c164b de9a0088 ae3d23f7 b5ed0920 d3969dfb ab428dc0 88a6a3f1 f67aaa27
        463e4571 52277349 a37dd3a8 e6061120 7c924279 1b56b95d c07fb464 c6ab0b29 1bde1e90 c13f6c84
        4a790577 390f3798 43bf0124 37748304 4a330d31 7b34eb22 df4c8f06 dc06093a d321e184 30d22453
        f29a2978 bb9caea2 dc7884ca 828444b4 f14d6f4f 0378ae40 a093dc7a 2f69be8e 5b65bac5 e4f30ade
        12feccb9 11d06395 2e13dcd5 3c05c5bd 12c59bb6 6b7eb273 f51cd210 b964fe66 975c4a28 2a603826
        a11d047c 340fe92d 57fc8899 919ec93c 68c5d418 2c9bd71d 806904ab d6b442f6 f80d2e5f 7c7042a8
        54798c79 5c24f498 9162baf2 f042dc92 15cef4da ee71d71d 5aaa3a7c 865eb160 c1f32321 42ac8534
        9144a880 03889b6b e93aad28 e964397e 8c4e34b3 a9f39778 2a9f9e6e c65e6a51 d84b3efb b21f5aa7
        74686c64 db53789b 8ad546a5 ebd9df6f 8e8e289c 27762ffc f12eb1fe 7add934a 21362a37 06e79a88
        298c85e9 01a58ec4 cd8e1f5e 58824a95 e82913f3 c3d9dc43 52b854a4 3c68e8ed ea4e7887 f73e08d1
        934a1656 7f4f56a5 5e586441 cde31db9 611f73d4 9bbb0d24 2ba1575e f4cdfeb1 3be0ac8f 75560da8
        b297354a fcef712d fbdad553 7e60680b 95129d7a 280b4c18 1a9a30bc 5bfba918 fbb5a28d 41d82293
        9f8a6ac2 2e098355 d32ab6aa 483fb063 f8136c05 ae71a49e 93ab96fa 63e1ff87 23a397ea 849b017a
        e6cc3605 da66128e a220f264 c5fec330 f8ba49f6 fcd30d60 70897b58 0d459b8f a257819a f45e42ef
        dd4e5bfe 3622ef4f 8a922255 8d3e56db 77bbe617 d77512e9 964a6ff3 dc7dbd57 e5ca4514 bb2e516e
        50f4d85b 38807dad cb5cf8e2 4e3dced8 1261c35f 74c90953 6317c7ca dce33ac4 67868356 2e2d8c2e
        5c6d920c 9ae05fda 68de7c7d 8b11374d 86037c33 b884263b a2edd970 be33416d e23dfb7e fb7c93da
        596e669a 0ac3f583 28b7c407 dc5e7d00 02712630 6c7fd55c 14563eae 776f7885 337ae2d7 8bfac7dc
        1df39f8e 1cfc9308 6167a86e bca5fd09 89572023
        ",
    },
];
