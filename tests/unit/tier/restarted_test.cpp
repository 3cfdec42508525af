// A replica that has restarted, and has yet to hear its group, serves a peer from the tier.
#include <gtest/gtest.h>

#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"
#include "tier/worker.h"
#include "wire/message.h"
#include "world/bucket.h"

namespace freezeframe::tier::restarted_test {
namespace {

class Restarted : public testing::Test, public Store::Listener, public Network {
 protected:
  Restarted() {
    host.open = [this](const std::string&) { return bucket.connect("host"); };
    bucket.objects[home.key_of(evicted)].bytes = Bytes(evicted.size, 7);
    EXPECT_TRUE((storage::Folder{&disk, "group"}.save(note_name, Note{"url", home.life})));
    history = History::open(disk, workers, *this, home.group, "group", *this, {}, {&host}).value();
  }

  void on_synced() override {}
  void on_failed(const Error& error) override { ADD_FAILURE() << error.message; }
  void send(Peer /*to*/, const Message& message) override {
    sent = std::get<FileChunk>(std::get<CopyMessage>(message.body)).bytes.size();
  }

  std::size_t bytes_served() {
    history->on_turn(now);
    history->on_message(peer_of(NodeId{1}),
                        AskChunk{.file = evicted.name, .ref = serialize(evicted)}, now);
    workers.run_all();
    return sent.value();
  }

  const Home home{Life{7}, GroupId{0}};
  const FileRef evicted{.name = FileName{9}, .from = Instant(), .to = Instant() + 1s, .size = 100};
  sim::Random random{1};
  sim::Bucket bucket{random};
  Host host;
  MemoryDisk disk;
  ManualWorkers workers;
  Now now;
  std::unique_ptr<History> history;
  std::optional<std::size_t> sent;
};

TEST_F(Restarted, ServesAnEvictedFileOnceTheTierIsBack) {
  bucket.weather.down = true;
  EXPECT_EQ(bytes_served(), 0U);
  bucket.weather.down = false;
  now.steady += host.timing.round_pause;
  EXPECT_EQ(bytes_served(), evicted.size);
}

}  // namespace
}  // namespace freezeframe::tier::restarted_test
