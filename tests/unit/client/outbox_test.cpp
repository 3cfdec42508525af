#include "frontend/triggers/outbox.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/fail.h"
#include "base/host.h"

namespace freezeframe::triggers::outbox_test {
namespace {

using testing::ElementsAre;
using Lines = std::vector<std::string>;

AlarmNotice notice(std::uint32_t sensor, int raised, std::optional<int> cleared = {}) {
  AlarmNotice made{.sensor = SensorId{sensor}, .raised = Instant(Duration(raised))};
  if (cleared) made.cleared = Instant(Duration(*cleared));
  return made;
}

Lines described(std::span<const AlarmNotice> notices) {
  Lines lines;
  for (const AlarmNotice& each : notices) {
    lines.push_back(fmt::format("{} {} {}", raw(each.sensor), each.cleared ? "cleared" : "raised",
                                each.stamp().time_since_epoch().count()));
  }
  return lines;
}

class Member final : public Recipient {
 public:
  enum class State : std::uint8_t { up, refusing, silent };

  Result<> post(std::span<const AlarmNotice> notices) override {
    std::unique_lock lock(mutex_);
    ++tries_;
    changed_.notify_all();
    changed_.wait(lock, [this] { return state_ != State::silent; });
    if (state_ == State::refusing) return fail(ErrorCode::unavailable, "it refuses");
    std::ranges::move(described(notices), std::back_inserter(taken_));
    changed_.notify_all();
    return {};
  }

  // It has only the even sensors'.
  Result<AlarmNotices> find_firing(AlarmNotices raisings) override {
    std::erase_if(raisings, [](const auto& each) { return raw(each.sensor) % 2 != 0; });
    return raisings;
  }

  void become(State state) {
    const std::lock_guard lock(mutex_);
    state_ = state;
    changed_.notify_all();
  }

  Lines await(std::size_t count, int tries = 0) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, 60s, [&] { return taken_.size() >= count && tries_ >= tries; });
    return taken_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  State state_ = State::up;
  int tries_ = 0;
  Lines taken_;
};

struct OutboxTest : testing::Test {
  std::vector<std::unique_ptr<Recipient>> two() {
    auto one = std::make_unique<Member>();
    auto other = std::make_unique<Member>();
    first = one.get();
    second = other.get();
    std::vector<std::unique_ptr<Recipient>> both;
    both.push_back(std::move(one));
    both.push_back(std::move(other));
    return both;
  }

  Member* first = nullptr;
  Member* second = nullptr;
  Outbox outbox{two()};
};

TEST_F(OutboxTest, ASilentMemberDelaysNoOtherAndMissesNothing) {
  second->become(Member::State::silent);
  outbox.allow(true);
  outbox.add({notice(1, 10)});
  first->await(1);
  outbox.add({notice(1, 10, 20), notice(2, 30)});
  const Lines all = first->await(3);
  EXPECT_THAT(all, ElementsAre("1 raised 10", "1 cleared 20", "2 raised 30"));
  second->become(Member::State::up);
  EXPECT_EQ(second->await(3), all);
}

TEST_F(OutboxTest, ARepeatNeverFollowsALaterClearing) {
  outbox.add({notice(1, 10)});
  outbox.repeat({notice(1, 10)}, false);
  outbox.add({notice(1, 10, 20)});
  outbox.allow(true);
  EXPECT_THAT(first->await(3), ElementsAre("1 raised 10", "1 raised 10", "1 cleared 20"));
}

TEST_F(OutboxTest, ANodeThatIsNotSureRenewsOnlyWhatIsFiring) {
  outbox.allow(false);
  outbox.add({notice(1, 10)});
  outbox.repeat({notice(1, 10), notice(2, 10)}, true);
  EXPECT_THAT(first->await(1), ElementsAre("2 raised 10"));
}

TEST_F(OutboxTest, AClosedOneGoesOnThroughAnOutage) {
  second->become(Member::State::refusing);
  outbox.add({notice(1, 10, 20)});
  outbox.close(1h);
  second->await(0, 2);
  EXPECT_FALSE(outbox.has_ended());
  EXPECT_THAT(outbox.trouble(), testing::HasSubstr("it refuses"));
  second->become(Member::State::up);
  EXPECT_THAT(second->await(1), ElementsAre("1 cleared 20"));
}

TEST_F(OutboxTest, WhatWaitsIsSavedAndHasABound) {
  outbox.add({notice(1, 10), notice(1, 10, 20)});
  EXPECT_THAT(described(load_notices(save_notices(outbox.owed()))),
              ElementsAre("1 raised 10", "1 cleared 20"));
  EXPECT_EQ(outbox.add(AlarmNotices(Outbox::waiting_max, notice(2, 30))), 0);
  EXPECT_EQ(outbox.add({notice(3, 40)}), Outbox::waiting_max);
  EXPECT_THAT(described(outbox.owed()), ElementsAre("1 cleared 20", "2 raised 30", "3 raised 40"));
}

TEST(OwedNotices, KeepEachClearingButNoRaisingThatHasEnded) {
  AlarmNotices owed{notice(1, 10), notice(2, 10),     notice(1, 10, 20),
                    notice(1, 30), notice(1, 30, 40), notice(1, 50)};
  drop_ended_raisings(owed);
  EXPECT_THAT(described(owed),
              ElementsAre("2 raised 10", "1 cleared 20", "1 cleared 40", "1 raised 50"));
}

}  // namespace
}  // namespace freezeframe::triggers::outbox_test
