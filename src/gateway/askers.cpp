#include "gateway/askers.h"

#include <map>

#include "base/check.h"
#include "gateway/causes.h"

namespace freezeframe::gateway {
namespace {

// Two hundred thousand questions a second, each kept for as long as its asker will wait. The askers
// of any more turn to the log.
constexpr std::size_t questions_max = 4096;

}  // namespace

void Askers::add(NodeId via, const AskWriter& ask) {
  for (const Key& key : ask.keys) {
    if (questions_.size() >= questions_max) return;
    locate(questions_.emplace_back(Question{via, ask.asker, context_.now.steady, {key}}));
  }
}

// False if the record is not in a draft, and will not be in a later one.
bool Askers::locate(Question& question) {
  if (question.batch) return true;
  const Key& key = question.answer.key;
  const std::optional<std::uint32_t> index = sensors_.find(key.sensor);
  if (!index || !sensors_.is_ready(*index)) return false;
  const std::optional<Judged> judged = drafts_.find(sensors_.lane(*index).latest, key);
  if (!judged) return sensors_.stamper(*index).surely_new(key);
  question.answer = {key, judged->verdict, judged->record.stamp};
  question.batch = judged->batch;
  return true;
}

// For a key that has no verdict.
bool Askers::is_lost(const Key& key, Instant overdue) {
  const std::uint32_t index = sensors_.index_of(key.sensor);
  return sensors_.stamper(index).is_due_before(key, overdue) &&
         std::ranges::count(sensors_[index].queue, key, &Held::key) == 0;
}

void Askers::review(Instant overdue) {
  if (questions_.empty()) return;
  for (Question& question : questions_) question.out_of_reach = !locate(question);
  const std::uint64_t first_unacked = drafts_.open().number() - drafts_.unacked_batches();
  std::map<std::pair<NodeId, Peer>, WriterNews> news;
  std::erase_if(questions_, [&](const Question& question) {
    if (question.out_of_reach) {
      news[{question.via, question.asker}].unknown.push_back(question.answer.key);
    } else if (question.batch && *question.batch < first_unacked) {
      news[{question.via, question.asker}].acked.push_back(question.answer);
    } else if (!question.batch && !context_.dataset->archive &&
               is_lost(question.answer.key, overdue)) {
      RARE_PATH("gateway: a cause is given up for lost");
      news[{question.via, question.asker}].lost.push_back(question.answer.key);
    } else {
      return context_.now.steady >= question.asked_at + Causes::writer_patience;
    }
    return true;
  });
  for (auto& [route, each] : news) {
    each.asker = route.second;
    context_.network.send(peer_of(route.first), {group_, KeyMessage{std::move(each)}});
  }
}

bool Askers::want_a_batch() const {
  return std::ranges::any_of(questions_, [&](const Question& question) {
    return question.batch == drafts_.open().number();
  });
}

void Askers::on_closed() {
  for (Question& question : questions_) question.batch.reset();
}

}  // namespace freezeframe::gateway
