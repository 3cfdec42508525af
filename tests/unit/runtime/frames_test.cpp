#include "runtime/network/frames.h"

#include "base/codec.h"
#include "test_cluster.h"

namespace freezeframe::runtime {
namespace {

Bytes drain(Outbox& outbox) {
  Bytes bytes;
  while (!outbox.empty()) {
    const ByteSpan piece = outbox.front().first(std::min<std::size_t>(outbox.front().size(), 999));
    bytes.insert(bytes.end(), piece.begin(), piece.end());
    outbox.consume(piece.size());
  }
  return bytes;
}

Result<> ignore(FrameKind /*kind*/, ByteSpan /*payload*/) { return {}; }

TEST(Frames, AGreetingHasTheseBytes) {
  Outbox outbox;
  outbox.add(Greeting{1, "ab", std::nullopt, NodeId{7}, 9, 5});
  EXPECT_EQ(drain(outbox), (Bytes{0xF1, 30, 0, 0, 0, 26, 0, 0, 0, 1, 0, 2, 0, 0, 0, 'a', 'b', 0,
                                  1,    7,  0, 0, 0, 9,  0, 0, 0, 5, 0, 0, 0, 0, 0, 0,   0}));
}

TEST(Frames, AGreetingOfAnEarlierReleaseHasNoSecret) {
  const Bytes old{18, 0, 0, 0, 1, 0, 2, 0, 0, 0, 'a', 'b', 0, 1, 7, 0, 0, 0, 9, 0, 0, 0};
  const Greeting greeting = deserialize<Greeting>(old).value();
  EXPECT_EQ(greeting.to, NodeId{7});
  EXPECT_EQ(greeting.process, 9);
  EXPECT_EQ(greeting.secret, 0U);
}

TEST(Frames, ComeOutTheSameHoweverTheStreamIsCut) {
  Outbox outbox;
  std::vector<Bytes> sent;
  for (const std::size_t size : {0, 300, 1, 70'000, 40}) {
    outbox.add(cargo(1, size));
    sent.push_back(serialize(cargo(1, size)));
  }
  const Bytes stream = drain(outbox);
  for (std::size_t step = 1; step < 2 * stream.size(); step += 1 + step / 8) {
    FrameReader reader;
    reader.allow_messages();
    std::vector<Bytes> received;
    const auto keep = [&](FrameKind, ByteSpan payload) -> Result<> {
      received.emplace_back(payload.begin(), payload.end());
      return {};
    };
    for (std::size_t at = 0; at < stream.size(); at += step) {
      ASSERT_TRUE(
          reader.feed(ByteSpan(stream).subspan(at, std::min(step, stream.size() - at)), keep));
    }
    ASSERT_TRUE(received == sent) << "in pieces of " << step;
  }
}

// Plays the socket, which has up to `step` bytes at each read.
std::vector<Batch> receive_batches(ByteSpan stream, std::size_t step, std::size_t& in_place) {
  FrameReader reader;
  reader.allow_messages();
  std::vector<Batch> batches;
  const auto keep = [&](FrameKind, ByteSpan payload) -> Result<> {
    const Message message = TRY(decode_message(payload, reader.gathered()));
    batches.push_back(std::get<Fetched>(std::get<GroupMessage>(message.body)).batches.at(0));
    return {};
  };
  Bytes common(256 << 10);
  while (!stream.empty()) {
    const std::span<std::uint8_t> room = reader.room(common);
    const std::size_t size = std::min({room.size(), step, stream.size()});
    std::copy_n(stream.begin(), size, room.begin());
    stream = stream.subspan(size);
    if (room.data() != common.data()) in_place += size;
    EXPECT_TRUE(reader.feed(room.first(size), keep));
  }
  return batches;
}

TEST(Frames, LongOnesAreReceivedInPlaceAndTheirBodiesOutliveTheReader) {
  Outbox outbox;
  std::vector<Bytes> bodies;
  for (const std::size_t size : {100'000, 90'000, 9, 0, 300'000, 70'000, 700, 3'000'000, 80'000}) {
    Bytes& body = bodies.emplace_back(size);
    for (std::size_t at = 0; at < size; ++at) body[at] = at % 251 + bodies.size();
    Fetched fetched;
    fetched.batches.push_back({.body = SharedBytes(body)});
    outbox.add(Message{GroupId{1}, GroupMessage{fetched}});
  }
  const Bytes stream = drain(outbox);
  for (const std::size_t step : {3, 511, 4097, 65'536, 1 << 30}) {
    std::size_t in_place = 0;
    const std::vector<Batch> batches = receive_batches(stream, step, in_place);
    EXPECT_TRUE(std::ranges::equal(batches, bodies, std::ranges::equal,
                                   [](const Batch& batch) { return batch.body.span(); }))
        << "in pieces of " << step;
    EXPECT_GT(in_place, stream.size() * 3 / 4);
  }
}

TEST(Frames, OnlyTheFirstOfManyVeryLongOnesIsCopied) {
  constexpr std::size_t frames = 20;
  Fetched fetched;
  fetched.batches.push_back({.body = SharedBytes(Bytes(600'000, 7))});
  Outbox outbox;
  outbox.add(Message{GroupId{1}, GroupMessage{fetched}});
  const Bytes frame = drain(outbox);
  FrameReader reader;
  reader.allow_messages();
  Bytes common(256 << 10);
  std::size_t copied = 0;
  for (std::size_t sent = 0; sent < frames; ++sent) {
    for (ByteSpan rest = frame; !rest.empty();) {
      const std::span<std::uint8_t> room = reader.room(common);
      const std::size_t size = std::min(room.size(), rest.size());
      std::copy_n(rest.begin(), size, room.begin());
      rest = rest.subspan(size);
      if (room.data() == common.data()) copied += size;
      ASSERT_TRUE(reader.feed(room.first(size), ignore));
    }
  }
  EXPECT_LT(copied, frame.size());
}

TEST(Frames, BodiesThatAreNotCopiedComeOutInTheirPlaces) {
  Fetched fetched;
  for (std::uint8_t each = 0; each < 60; ++each) {
    fetched.batches.push_back({.body = SharedBytes(Bytes(each % 3 * 3000, each))});
  }
  const Message message{GroupId{1}, GroupMessage{fetched}};
  const Bytes payload = serialize(message);
  for (const std::size_t step : {777, 4096, 1 << 20}) {
    Outbox outbox;
    outbox.add(message);
    Bytes sent;
    while (!outbox.empty()) {
      const std::size_t before = sent.size();
      for (const ByteSpan piece : outbox.pieces(step)) {
        sent.insert(sent.end(), piece.begin(), piece.end());
      }
      ASSERT_LE(sent.size() - before, step);
      outbox.consume(sent.size() - before);
    }
    EXPECT_EQ(load<std::uint32_t>(&sent[1]), payload.size());
    EXPECT_TRUE(Bytes(sent.begin() + frame_header_size, sent.end()) == payload);
  }
}

TEST(Frames, AClaimedLengthCostsNoMemory) {
  FrameReader reader;
  reader.allow_messages();
  ASSERT_TRUE(reader.feed(Bytes{0xF3, 0, 0, 0, 2}, ignore));
  ASSERT_TRUE(reader.feed(Bytes(100), ignore));
  EXPECT_LT(reader.memory(), 1000);
}

TEST(Frames, UnknownKindsAndLengthsPastTheLimitAreErrors) {
  EXPECT_FALSE(FrameReader().feed(Bytes{0x00}, ignore));
  EXPECT_FALSE(FrameReader().feed(Bytes{0xF1, 1, 4, 0, 0}, ignore));
  FrameReader greeted;
  greeted.allow_messages();
  EXPECT_FALSE(greeted.feed(Bytes{0xF3, 1, 0, 0, 2}, ignore));
}

TEST(Frames, AFullOutboxDropsWholeMessagesUntilItDrains) {
  Outbox outbox;
  const Message message = cargo(1, 100'000);
  std::size_t added = 0;
  while (outbox.add(message)) ++added;
  EXPECT_LT(outbox.size(), Outbox::size_max + 101'000);
  EXPECT_EQ(drain(outbox).size(), added * (frame_header_size + serialize(message).size()));
  EXPECT_TRUE(outbox.add(message));
}

}  // namespace
}  // namespace freezeframe::runtime
