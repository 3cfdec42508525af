// The input is a list of harms to the files of a real history: its log, vote, base and blocks.
// Whatever they are, the store opens or says why not, and each answer is right or is refused.
#include "base/check.h"
#include "harm.h"
#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"

using namespace freezeframe;

namespace {

constexpr StreamId stream{1};
constexpr std::uint64_t batches = 60;

Instant seal_of(std::uint64_t batch) { return Instant(1ms * batch); }

// A history with no peers.
class Alone final : public Network, public Store::Listener {
 public:
  explicit Alone(MemoryDisk& disk) {
    auto opened = History::open(disk, workers_, *this, {}, "group", *this, HistoryShape::tiny());
    if (opened) history_ = std::move(*opened);
  }

  void send(Peer /*to*/, const Message& /*message*/) override {}
  void on_synced() override {}
  void on_failed(const Error& /*error*/) override { failed_ = true; }

  std::uint64_t held() const { return history_ && !failed_ ? history_->held(stream).count : 0; }

  void write(std::uint64_t number) {
    const Layout layout{field_of(ChannelType::int64)};
    const Bytes values = serialize(number);
    BatchContent content;
    for (std::uint32_t sensor = 0; sensor < 1 + number % 3; ++sensor) {
      content.saved.push_back(
          {{SensorId{sensor}, 1, number}, {seal_of(number)}, {}, 0, &layout, values});
    }
    history_->save_vote(values);
    CHECK(history_->append(encode_batch(stream, number, seal_of(number), content)), "appends");
    settle_down();
    deliver(number);
  }

  void deliver(std::uint64_t number) {
    history_->configure({.streams = {{.id = stream, .slot = Slot{1}}}, .streams_opened = 1});
    history_->deliver(stream, number);
    history_->settle(seal_of(number));
    settle_down();
  }

  // The bytes of everything up to a batch, and of the picture there. Empty if refused.
  std::array<Bytes, 2> answers(std::uint64_t number) {
    const std::array<Query, 2> queries{RangeQuery{beginning_of_time, seal_of(number)},
                                       PictureQuery{seal_of(number)}};
    std::array<Bytes, 2> answers;
    for (std::size_t i = 0; i < queries.size() && !failed_; ++i) {
      history_->query(queries.at(i), [&answers, i](const Result<QueryAnswer>& answer) {
        if (answer) answers.at(i) = serialize(*answer);
      });
      settle_down();
    }
    return answers;
  }

 private:
  void settle_down() {
    do {
      if (!failed_) history_->on_turn({});
    } while (workers_.run_all());
  }

  ManualWorkers workers_;
  std::unique_ptr<History> history_;
  bool failed_ = false;
};

struct Original {
  std::map<std::string, Bytes> files;
  std::vector<std::array<Bytes, 2>> answers{1};

  Original() {
    MemoryDisk disk;
    Alone alone(disk);
    for (std::uint64_t number = 1; number <= batches; ++number) alone.write(number);
    for (std::uint64_t number = 1; number <= batches; ++number)
      answers.push_back(alone.answers(number));
    files = disk.files();
  }
};

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Original original;
  std::map<std::string, Bytes> files = original.files;
  harm(files, {data, size});
  MemoryDisk disk;
  for (const auto& [path, bytes] : files) disk.put(path, bytes);

  Alone alone(disk);
  const std::uint64_t held = alone.held();
  CHECK(held <= batches, "batches are not made up");
  if (held == 0) return 0;
  alone.deliver(held);
  for (const std::uint64_t number : {held, (held + 1) / 2}) {
    const std::array<Bytes, 2> answers = alone.answers(number);
    for (std::size_t i = 0; i < answers.size(); ++i) {
      CHECK(answers.at(i).empty() || answers.at(i) == original.answers[number].at(i),
            "P3: damage changed an answer");
    }
  }
  return 0;
}
