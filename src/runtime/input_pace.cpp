#include "runtime/input_pace.h"

#include <utility>

#include "wire/message.h"

namespace freezeframe::runtime {
namespace {

constexpr Duration gathering = 750us;
constexpr Duration counted_over = 100ms;
constexpr int senders_min = 75;  // With fewer, most pauses would gather nothing.

bool is_of_a_crowd(const Message& message) {
  if (const auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body)))
    return append->sealed_ahead;
  const auto* body = std::get_if<ReadMessage>(&message.body);
  if (const auto* read = std::get_if<Read>(body)) return read->alone;
  return false;
}

}  // namespace

void InputPace::on_message(Peer from, const Message& message, Uptime now) {
  // Each link of a chain of causes would pay for the pause several times.
  if (std::get_if<AwaitCauses>(std::get_if<KeyMessage>(&message.body)) != nullptr)
    hurried_until_ = now + counted_over;
  if (!is_of_a_crowd(message)) return;
  heard_at_ = now;
  if (now >= counted_from_ + counted_over) {
    counted_from_ = now;
    senders_ = 0;
  }
  if (std::exchange(last_sender_, from) != from && ++senders_ >= senders_min)
    crowded_until_ = now + 2 * counted_over;
}

Uptime InputPace::gather_until() {
  const Uptime heard_at = std::exchange(heard_at_, long_ago);
  return heard_at < crowded_until_ && heard_at > hurried_until_ ? heard_at + gathering : long_ago;
}

}  // namespace freezeframe::runtime
