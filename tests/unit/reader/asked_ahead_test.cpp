// Which of a call's questions get the answer that was asked for in its rehearsal.
#include "reader/asked_ahead.h"

#include <gtest/gtest.h>

#include "base/fail.h"

namespace freezeframe::reads {
namespace {

constexpr Instant noon{1'800'000'000s};

struct Outbox final : Dispatcher {
  void dispatch(std::vector<Asker::Task> tasks) override {
    std::ranges::move(tasks, std::back_inserter(sent));
  }
  void refresh(std::function<void()> done) override { done(); }
  void offload(std::function<void()> job) override { job(); }

  std::vector<Asker::Task> sent;
};

class AskingAhead : public testing::Test {
 protected:
  AskingAhead() {
    gatherer.update([](Placement& known) { known.add_group(GroupId{0}, {NodeId{0}}); });
  }

  void ask(Query query) {
    gatherer.gather(std::move(query), {.ahead = ahead},
                    [this](Result<Parts> parts) { results.push_back(std::move(parts)); });
  }

  void rehearse(const std::vector<Query>& queries) {
    for (const Query& query : queries) ask(query);
    for (const Result<Parts>& parts : std::exchange(results, {}))
      EXPECT_TRUE(parts.value().empty());
    EXPECT_TRUE(outbox.sent.empty());
    ahead->send();
  }

  void reply(std::size_t nth, Result<Answer> answer) {
    const Asker::Done done = outbox.sent.at(nth).done;
    done(std::move(answer));
  }

  Outbox outbox;
  Gatherer gatherer{outbox};
  const std::shared_ptr<AskedAhead> ahead = std::make_shared<AskedAhead>(outbox);
  std::vector<Result<Parts>> results;
};

TEST_F(AskingAhead, EachQuestionIsSentOnceWhetherItsAnswerComesBeforeOrAfter) {
  rehearse({PictureQuery{noon}, PictureQuery{noon + 1s}, PictureQuery{noon}});
  reply(1, Answer{NodeId{2}});
  ask(PictureQuery{noon});
  ask(PictureQuery{noon + 1s});
  reply(0, Answer{NodeId{1}});
  EXPECT_EQ(outbox.sent.size(), 2U);
  EXPECT_EQ(results.at(0).value().at(0).answer.from, NodeId{2});
  EXPECT_EQ(results.at(1).value().at(0).answer.from, NodeId{1});
}

TEST_F(AskingAhead, AQuestionThatWasGuessedWronglyIsAskedAsUsual) {
  rehearse({PictureQuery{noon, std::vector{SensorId{1}}}});
  reply(0, Answer{});
  ask(PictureQuery{noon, std::vector{SensorId{2}}});
  EXPECT_TRUE(results.empty());
  EXPECT_EQ(outbox.sent.size(), 2U);
}

TEST_F(AskingAhead, AFailureEndsWhoeverWaitsAndIsThenForgotten) {
  rehearse({PictureQuery{noon}});
  ask(PictureQuery{noon});
  reply(0, fail(ErrorCode::unstable, "not yet"));
  EXPECT_EQ(results.at(0).error().code, ErrorCode::unstable);
  ask(PictureQuery{noon});
  reply(1, Answer{});
  EXPECT_TRUE(results.at(1).has_value());
}

TEST_F(AskingAhead, ANoticeOfLateRecordsFromBeforeTheSpanWasStableIsAskedAgain) {
  const LateQuery notice{{noon, noon + 1s}, LateQuery::Want::sensors_in_span};
  rehearse({notice});
  ask(notice);
  reply(0, Answer{.frontier = noon});
  ask(notice);
  EXPECT_TRUE(results.empty());
  EXPECT_EQ(outbox.sent.size(), 3U);
}

}  // namespace
}  // namespace freezeframe::reads
