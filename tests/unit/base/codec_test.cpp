#include "base/codec.h"

#include <gmock/gmock.h>

namespace freezeframe {
namespace {

struct Inner {
  std::uint16_t number = 0;
  std::string text;
  bool operator==(const Inner&) const = default;
};

struct Older {
  Instant at;
  std::vector<Inner> list;
};

struct Newer {
  Instant at;
  std::vector<Inner> list;
  std::variant<bool, Inner> choice = true;
  std::optional<NodeId> node;
  bool operator==(const Newer&) const = default;
};

const Newer sample{Instant{Duration{7}}, {{1, "a"}, {2, ""}}, Inner{3, "b"}, NodeId{4}};

TEST(Codec, KeepsItsBytes) {
  EXPECT_THAT(serialize(Inner{0x0102, "hi"}),
              testing::ElementsAre(8, 0, 0, 0, 2, 1, 2, 0, 0, 0, 'h', 'i'));
}

TEST(Codec, ReadsWhatItWrote) { EXPECT_EQ(deserialize<Newer>(serialize(sample)).value(), sample); }

TEST(Codec, SkipsFieldsThatALaterVersionAdded) {
  EXPECT_EQ(deserialize<Older>(serialize(sample)).value().list, sample.list);
}

TEST(Codec, LeavesFieldsThatAnEarlierVersionLacksAtTheirDefaults) {
  const Newer read = deserialize<Newer>(serialize(Older{sample.at, sample.list})).value();
  EXPECT_EQ(read, (Newer{sample.at, sample.list}));
}

TEST(Codec, RefusesEveryTruncation) {
  const Bytes bytes = serialize(sample);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(deserialize<Newer>(ByteSpan(bytes).first(size))) << size;
  }
}

TEST(Codec, RefusesACountThatTheBytesCannotHold) {
  EXPECT_FALSE(deserialize<std::vector<Inner>>(Bytes{0xFF, 0xFF, 0xFF, 0x7F}));
}

TEST(Codec, RefusesAnUnknownAlternative) {
  EXPECT_FALSE((deserialize<std::variant<bool, Inner>>(Bytes{2, 0})));
}

}  // namespace
}  // namespace freezeframe
