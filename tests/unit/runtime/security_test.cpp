#include <gmock/gmock.h>

#include <boost/core/demangle.hpp>
#include <boost/mp11/algorithm.hpp>

#include "runtime/certificates.h"
#include "test_cluster.h"

namespace freezeframe::runtime {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using Kinds = std::set<std::string>;

// One message of every kind that the wire has, so a kind added later is tested too.
template <class Variant, class Wrap>
void add_each_kind(std::map<std::string, Message>& messages, const Wrap& wrap) {
  boost::mp11::mp_for_each<Variant>([&](const auto& kind) {
    const std::string name = boost::core::demangle(typeid(kind).name());
    messages[name.substr(name.rfind(':') + 1)] = {GroupId{0}, wrap(Variant(kind))};
  });
}

std::map<std::string, Message> every_message() {
  std::map<std::string, Message> messages;
  const auto as_it_is = [](const auto& body) { return body; };
  add_each_kind<GroupMessage>(messages, as_it_is);
  add_each_kind<CopyMessage>(messages, as_it_is);
  add_each_kind<KeyMessage>(messages, as_it_is);
  add_each_kind<ReadMessage>(messages, as_it_is);
  add_each_kind<DirectoryMessage::Body>(
      messages, [](const auto& body) { return DirectoryMessage{.body = body}; });
  add_each_kind<Change>(
      messages, [](const Change& change) { return DirectoryMessage{.body = AskChange{change}}; });
  messages.erase("AskChange");
  messages["CreateDataset of an archive"] = {
      GroupId{0}, DirectoryMessage{.body = AskChange{CreateDataset{.archive = true}}}};
  messages["Open in the directory"] = {directory_group, GroupMessage{Open{}}};
  messages["Append in the directory"] = {directory_group, GroupMessage{Append{}}};
  return messages;
}

Kinds operator+(Kinds some, const Kinds& more) {
  some.insert(more.begin(), more.end());
  return some;
}

class SecurityTest : public testing::Test {
 protected:
  // The kinds that reach the node's machine from a client in this role.
  Kinds accepted_from(Role role) {
    const auto client = cluster.client(role);
    Kinds accepted;
    std::uint32_t label = 0;
    for (const auto& [name, message] : every_message()) {
      const std::size_t before = node->arrivals().size();
      client->send(node_0, message);
      client->send(node_0, ping(++label));
      EXPECT_TRUE(eventually([&] { return client->has(label); }));
      if (node->arrivals().size() == before + 2) accepted.insert(name);
    }
    return accepted;
  }

  void replace_credential(std::string_view name, const fs::path& with) const {
    fs::copy_file(with, credential_file_of(cluster.file, name),
                  fs::copy_options::overwrite_existing);
  }

  TestCluster cluster{true};
  std::unique_ptr<Station> node = cluster.node(0);
};

TEST_F(SecurityTest, EachRoleMaySendExactlyItsOwnKindsOfMessage) {
  const Kinds reader{"Read", "AskShare", "AskStatus", "AskEntries", "AskReports"};
  const Kinds writer = reader + Kinds{"Open",
                                      "Append",
                                      "Poll",
                                      "Finish",
                                      "AskKeys",
                                      "AskTails",
                                      "AskVerdicts",
                                      "AwaitCauses",
                                      "AskFrontier",
                                      "AskWriter",
                                      "WriterNews",
                                      "PutReport",
                                      "RegisterSensors",
                                      "RaiseLateness",
                                      "FinishDataset",
                                      "NoteImports",
                                      "CreateDataset of an archive"};
  const Kinds admin =
      writer + Kinds{"Create",      "Amend",          "PutNodes",       "CreateDataset",
                     "SetDataset",  "RenameSensor",   "RetireSensors",  "MoveSensors",
                     "AddGroup",    "ReplaceReplica", "AddHold",        "AskChunk",
                     "Fetch",       "NoteRecovery",   "RestoreEntry",   "Seed",
                     "DropDataset", "DropHold",       "SetReplaceAfter"};
  EXPECT_EQ(accepted_from(Role::reader), reader);
  EXPECT_EQ(accepted_from(Role::writer), writer);
  EXPECT_EQ(accepted_from(Role::admin), admin);
}

TEST_F(SecurityTest, ANodeMaySendEverything) {
  const auto peer = cluster.node(1);
  const std::map<std::string, Message> messages = every_message();
  for (const auto& [name, message] : messages) peer->send(node_0, message);
  EXPECT_TRUE(eventually([&] { return node->arrivals().size() == messages.size(); }));
}

TEST_F(SecurityTest, ARefusedRequestNamesBothRoles) {
  const Error error = refusal_of(*cluster.client(Role::reader), node_0, cargo(0, 1));
  EXPECT_EQ(error.code, ErrorCode::denied);
  EXPECT_THAT(error.message, HasSubstr("has the role reader, and this needs writer"));
}

TEST_F(SecurityTest, AClientWithoutTlsIsToldSo) {
  cluster.file.certificates.clear();
  const Error error = refusal_of(*cluster.client(), node_0);
  EXPECT_EQ(error.code, ErrorCode::denied);
  EXPECT_THAT(error.message, HasSubstr("needs TLS"));
  EXPECT_TRUE(node->arrivals().empty());
}

TEST_F(SecurityTest, ANodeRefusesACertificateFromAnotherAuthority) {
  const TestCluster other(true);
  replace_credential("admin", credential_file_of(other.file, "admin"));
  EXPECT_EQ(refusal_of(*cluster.client(Role::admin), node_0).code, ErrorCode::denied);
  EXPECT_TRUE(node->arrivals().empty());
}

TEST_F(SecurityTest, AClientRefusesANodeFromAnotherAuthority) {
  const TestCluster other(true);
  replace_credential("node-1", credential_file_of(other.file, "node-1"));
  const auto stranger = cluster.node(1);
  EXPECT_THAT(refusal_of(*cluster.client(), node_1).message, HasSubstr("not trusted"));
  EXPECT_TRUE(stranger->arrivals().empty());
}

TEST_F(SecurityTest, ARevokedCredentialIsCutOffWithoutARestart) {
  const auto client = cluster.client(Role::writer);
  ASSERT_TRUE(client->reaches(node_0, 1));
  cluster.file.revoked = {"writer"};
  require(write_cluster_file(cluster.file));
  EXPECT_THAT(refusal_of(*client, node_0).message, HasSubstr("revoked"));
  EXPECT_TRUE(cluster.client(Role::reader)->reaches(node_0, 2));
}

TEST_F(SecurityTest, AProcessWithTheWrongCredentialDoesNotStart) {
  const auto error_of = [&](const LoopOptions& options) {
    const Result<std::unique_ptr<EventLoop>> loop = EventLoop::create(cluster.file, options);
    EXPECT_TRUE(!loop && loop.error().code == ErrorCode::denied);
    return loop ? "" : loop.error().message;
  };
  replace_credential("node-1", credential_file_of(cluster.file, "node-0"));
  EXPECT_THAT(error_of({.role = Role::node, .node = NodeId{1}}), HasSubstr("needs node-1"));
  replace_credential("admin", credential_file_of(cluster.file, "reader"));
  EXPECT_THAT(error_of({.role = Role::admin}), HasSubstr("needs admin"));
  require(issue_credential(cluster.file, {Role::writer, "writer"}, {}, std::chrono::days(-1),
                           credential_file_of(cluster.file, "writer")));
  EXPECT_THAT(error_of({.role = Role::writer}), HasSubstr("expired"));
}

TEST_F(SecurityTest, KeysAreReadableByTheirOwnerAlone) {
  for (const fs::directory_entry& file : fs::directory_iterator(cluster.folder.path / "certs")) {
    const fs::perms shared = file.status().permissions() & ~fs::perms::owner_all;
    EXPECT_TRUE(shared == fs::perms::none || file.path().filename() == "ca.pem") << file;
  }
}

}  // namespace
}  // namespace freezeframe::runtime
