#include <gmock/gmock.h>

#include <boost/core/demangle.hpp>
#include <boost/mp11/algorithm.hpp>
#include <future>

#include "runtime/security/tls.h"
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
  const Kinds writer =
      reader + Kinds{"Open",          "Append",          "Poll",
                     "Finish",        "AskKeys",         "AskTails",
                     "AskVerdicts",   "AwaitCauses",     "AskFrontier",
                     "AskWriter",     "WriterNews",      "RelayedFrontier",
                     "PutReport",     "RegisterSensors", "RaiseLateness",
                     "FinishDataset", "NoteImports",     "CreateDataset of an archive"};
  const Kinds admin =
      writer + Kinds{"Create",          "Amend",          "PutNodes",        "CreateDataset",
                     "SetDataset",      "RenameSensor",   "RetireSensors",   "MoveSensors",
                     "AddGroup",        "ReplaceReplica", "AddHold",         "AskChunk",
                     "Fetch",           "NoteRecovery",   "RestoreEntry",    "Seed",
                     "DropDataset",     "DropHold",       "SetReplaceAfter", "RemoveGroup",
                     "NoteCredentials", "AddTrigger",     "DropTrigger",     "SetAngles"};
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

TEST_F(SecurityTest, ARevokedPeerThatSendsNothingIsCutOffWhoeverDialled) {
  const auto client = cluster.client(Role::writer);
  const auto peer = cluster.node(1);
  ASSERT_TRUE(client->reaches(node_0, 1));
  node->send(node_1, ping(2));
  ASSERT_TRUE(eventually([&] { return peer->has(2); }));
  const Peer visitor = node->arrivals().front().from;
  cluster.file.revoked = {"writer", "node-1"};
  require(write_cluster_file(cluster.file));
  EXPECT_TRUE(eventually([&] { return node->disconnects().size() >= 2; }));
  EXPECT_THAT(node->disconnects(), testing::UnorderedElementsAre(visitor, node_1));
}

TEST_F(SecurityTest, AStalledDiskDelaysNoRevocation) {
  const auto client = cluster.client(Role::writer);
  ASSERT_TRUE(client->reaches(node_0, 1));
  std::promise<void> disk_returns;
  node->loop->call([&] {
    const auto stall = [back = disk_returns.get_future().share()] { back.wait(); };
    for (const Lane lane : all_lanes) {
      if (lane != Lane::log) node->loop->workers().run(lane, stall, {});
    }
  });
  cluster.file.revoked = {"writer"};
  EXPECT_TRUE(write_cluster_file(cluster.file));
  EXPECT_TRUE(eventually([&] { return !node->disconnects().empty(); }));
  disk_returns.set_value();
}

TEST_F(SecurityTest, ACredentialFromAnotherAuthorityIsNotTakenUp) {
  const Identity own = Identity::of(NodeId{1});
  const std::unique_ptr<TlsContext> tls = TlsContext::create(cluster.file, own).value();
  const Owned<SSL_CTX> first = tls->native();
  const TestCluster other(true);
  replace_credential("node-1", credential_file_of(other.file, "node-1"));
  tls->reload();
  EXPECT_EQ(tls->native(), first);
  require(issue_credential(cluster.file, own, {}, std::chrono::days(1),
                           credential_file_of(cluster.file, "node-1")));
  tls->reload();
  EXPECT_NE(tls->native(), first);
}

class CollectorSecurityTest : public SecurityTest {
 protected:
  std::unique_ptr<Station> start_collector() {
    Address address = cluster.file.nodes.back().address;
    ++address.port;
    cluster.file.collectors.push_back({.id = collector_id(0), .address = address});
    require(write_cluster_file(cluster.file));
    std::ignore = issue_missing_credentials(cluster.file).value();
    node.reset();
    node = cluster.node(0);
    return std::make_unique<Station>(cluster.file,
                                     LoopOptions{.role = Role::reader, .node = collector_id(0)});
  }

  const std::unique_ptr<Station> collector = start_collector();
  const Peer collector_0 = peer_of(collector_id(0));
};

// Stations echo to clients, so each kind comes back as if the collector had said it.
TEST_F(CollectorSecurityTest, AClientTakesNothingButAnswersFromACollector) {
  const auto client = cluster.client(Role::reader);
  client->send(collector_0, ping(1));
  ASSERT_TRUE(eventually([&] { return !client->disconnects().empty(); }));
  EXPECT_TRUE(client->arrivals().empty());

  Kinds allowed;
  for (const auto& [name, message] : every_message()) {
    if (is_collectors_answer(message)) allowed.insert(name);
  }
  EXPECT_EQ(allowed, (Kinds{"ShareReply", "ReplicaStatus"}));
}

TEST_F(CollectorSecurityTest, ANodeNeverDialsACollector) {
  node->send(collector_0, ping(1));
  const auto client = cluster.client(Role::reader);
  client->send(collector_0, ping(2));
  ASSERT_TRUE(eventually([&] { return collector->has(2); }));
  EXPECT_FALSE(collector->has(1));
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
