#include "node/rest.h"

#include "base/overloaded.h"
#include "node/timing.h"

namespace freezeframe {

bool Rest::is_news(Peer from, const GroupMessage& message, Now now) {
  const auto* hello = std::get_if<Hello>(&message);
  if (hello == nullptr) return !is_one_of<RowUpdate, AskStatus, ReplicaStatus>(message);
  const Greeting last = std::exchange(greetings_[from], {*hello, now.steady});
  const auto facts = [](const Hello& each) {
    return std::tie(each.incarnation, each.committed, each.verified, each.intact);
  };
  // Two replicas that wait for a dead third keep asking, and must not keep each other awake.
  const bool asks_anew = hello->answer_wanted && now.steady - last.at >= timing::awake_for / 2;
  return asks_anew || facts(*hello) != facts(last.hello);
}

void Rest::wake(Now now) { awake_until_ = now.steady + timing::awake_for; }

}  // namespace freezeframe
